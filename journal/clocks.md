# Wrong clocks

## The problem

Up to eb95a54 every replica of the coordinator trusted its own clock. Any replica stamps a run with its deadline, and
the leader enforces it, so one wrong clock was enough, even a follower's. Earlier trials on a real cluster found three effects.
At 20 minutes off, runs with 900 s deadlines were refused within 2 s. At 5 s and more, five runs committed after their real
deadline. A leader that was 24 hours ahead for 20 s rolled the horizon to tomorrow, and nothing could roll it back.

## The options

Only the last was built. The others fail on a case that can be written down, so they were not measured.

| Option | Why not |
|---|---|
| Compare clocks in the background, and trust one's own while it passes | A jump between the check and the use gets through. `jumping-clock` in the fault harness does that 200 times. |
| The same, but count on from the last good check with the monotonic clock | That survives a clock being set. It fails when a virtual machine is frozen, since both of its clocks then stand still, and a late run looks timely. |
| Only the leader stamps, and counts the deadline down by itself | A deadline must outlive its leader, and a slot is a time of day anyway. |
| Ask a majority at every use, and take the median | Of three replicas one may be down. The median of the other two is not defined, and waiting for all three would let a dead follower stop runs. |
| **Ask a majority at every use, and keep the earliest and the latest reading** | Chosen. |

A majority includes a right clock, so the right time lies between the two ends. A deadline counts from the earliest, a commit
is judged by the latest, and a slot opens by the earliest. The fourth promise then needs no tolerance at all: a clock that is
wrong by too little to be noticed can only shorten a run. The tolerance of 500 ms just decides who counts as agreeing. It is twice the
250 ms by which right clocks may differ, so that a right clock is never accused.

The price is one round trip within the group for each submission and each decision, on connections that stay open. The leader
paces its rounds by the last confirmed time plus the monotonic clock, and has a refusal for lateness confirmed like any other.
A background check four times a second does the reporting and makes the replica unfit to lead. No promise rests on it.

## One wrong clock and one dead replica

Two replicas that disagree cannot tell which is right. We considered letting the one go on whose clock has not jumped against
its monotonic clock. But a jump may be a correction, as when a frozen machine is set right, and then the steady clock is the wrong one.
So both stop and say so. That is a loss of availability against eb95a54, which went on and broke the promise. Five replicas get through it.

## The way back from a roll

| Option | |
|---|---|
| Drop the mistaken versions | Version numbers must never go backwards. |
| Allow an earlier `--start` | The new version would have no past. Its units would begin from the files' `*_t0`, and hours that have passed would be planned anew. |
| **`--back-to N`: the next version continues version N** | Chosen. It needs one more number in the brief, and publication is unchanged. |

The timetable does not rewind by itself when it finds that it has run ahead. In a group of one, a clock that has wrongly jumped
back looks just the same, and slots would then run twice.

## What was measured

All on one machine that was busy with other work. The real processes were built by `tests/faults/skewed/build`, which replaces Go's own
`time.Now`, so etcd and TLS saw the wrong time too.

| Trial | Result |
|---|---|
| Simulator, with one clock that jumps by up to a day at random times and between a leader's steps | No promise broken in 20,000 schedules, nor in 1,000 with a timetable. |
| The same with a planted bug: a replica trusts its own clock, as at eb95a54 | Caught by the second schedule. |
| The same with a planted bug: the decision takes the earliest reading | Caught within 800 schedules. |
| Fault harness with the four stories of clocks | 62 faults, 12 of them wrong clocks, and 104 versions. All 20 checks passed. |
| The same with a timetable | 55 faults, 10 of them wrong clocks, 47 versions and 54 slots, none missed. All 26 checks passed. |
| The harness on a daemon with the planted bug that a replica trusts its own clock | Caught in the first story: runs were stamped 20 minutes late, and others refused at once. |
| A leader 24 hours ahead, with a slot every 15 s | The next leader's term began 0.27 s after the jump. Every slot committed, and the horizon stayed. |
| All three clocks 36 hours ahead, and then the documented way back | Version 16 rolled the horizon by two days. `--back-to 15` committed version 17 with the 25 past hours of both areas' plans unchanged, and the next slots committed. |

## Wrong guesses

- We expected the margin of 250 ms to have to grow by the tolerance. Taking the safe end of the interval made that unnecessary.
- The first version asked the clocks before it looked up a run's key, so a client could not follow its own run by key while the
  clocks were disputed.
- The client gave up on a run by its own clock, so a dispatcher's machine that was 20 minutes ahead would have called the outcome unknown after 15 s.
- `tieline party status` showed a replica with a wrong clock as ready, and so allowed another to be stopped. Only trying it showed that.

## With real clocks

On [eleven machines](partial-partitions.md#on-eleven-machines), under full-size runs, `date -s` moved one coordinator's clock for 13 s at a time:
a follower's by +5 s, -20 min and +24 h, and the leader's by -5 s, +20 min and +24 h. Each time `status` named the replica and the
amount. A leader was replaced within 1.4 s. Every run with a deadline of 900 s committed, in 5.1 s at most, and each of six with a
deadline of 1 s was refused after about 1 s. No timetable was running.
