# Fault testing from outside

The simulator drives the protocols, but not etcd, the disks, the connections or the workers. So a
second check runs real processes. It was written from the promises, the documents and the API alone, so
that it would not share the implementation's assumptions: [tests/faults](../tests/faults/README.md).

## Decisions

**Proxies, not network namespaces.** The short run must work without root. A group's replicas all
dial one address for a peer, so a proxy must ask the kernel who is calling. The first attempt used a
netlink library, whose listing left out the workers' dual-stack sockets, and no worker could
connect. One exact `sock_diag` query finds them. A cut holds bytes back and delivers them late, which
is harsher than dropping the connection, and is what TCP does.

**A file-size limit of zero, not a small tmpfs,** for a full disk. It needs no root, and it also
fails writes to the preallocated log, which a full disk would let through. The error is `EFBIG`, so
no run here has met a real `ENOSPC`.

**Porcupine sees two reads for each claim.** A long run has 100,000 calls, and Porcupine keeps a bit
for every call in every state that it visits. The version only rises, so of all the reads that say
the same, only the first to end and the last to start constrain the order.

**Stories as well as random faults.** A lost write needs three faults in the right order, and a
storm, which keeps to a minority, never makes them.

## Runs

All have three areas, with two workers each. The machine had 32 cores and a load average of 35 to 150
from other work. Every version and what-if of the numbered runs also passed a second validator,
written separately.

| Run | Commit | Seed | Time | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| trial | c1313f8 | 1 | 3 min | 48 | 47 | 23,376 | All kept, but see finding 1. |
| trial, `bad-blackout` only | 5814f9c | 3 | 3 min | 100 | 99 | 23,228 | *resumes* broken 4 times: finding 2. |
| 1 | 3009a1f | 2 | 13 min | 509 | 308 | 99,958 | *resumes* broken 16 times: finding 2. |
| 2 | 5b7dd87 | 2 | 12 min | 515 | 339 | 94,326 | *no quorum, no word* broken once: finding 3. |
| 3 | 87927fa | 2 | 14 min | 515 | 288 | 104,346 | *resumes* broken twice: finding 4. |
| 4, separate machines | 87927fa | 5 | 7 min | 16 | 149 | 53,921 | *resumes* broken once: finding 4. |
| trial of the strict *resumes* | cf4194f | 1 | 6 min | 155 | 78 | 36,760 | All kept. |
| 5 | efa45fd | 2 | 14 min | 500 | 289 | 99,782 | **All kept.** |
| 6, separate machines | efa45fd | 5 | 7 min | 16 | 164 | 53,766 | **All kept.** |
| 7 | 5435b38 | 2 | 14 min | 500 | 285 | 104,362 | **All kept.** |
| 8 | 5435b38 | 3 | 12 min | 500 | 268 | 94,097 | **All kept.** |
| 9, by another reader | 5435b38 | 3 | 13 min | 500 | 284 | 98,936 | **All kept.** |
| 10, without the second validator | 6ebf9cf | 3 | 12 min | 500 | 303 | 96,936 | **All kept.** |

Runs 4 and 6 had six virtual machines of two cores, each with one replica of two groups and a worker, and a
seventh for the clients. In each, power cuts dropped unsynced writes: four took a minority of every group,
and six took every machine, one of them 6 s after the restart from the last. There were five partitions
(two one-way, one along the border, one into three). One machine was destroyed and replaced by an
empty one, whose two replicas caught up within 0.6 s of starting. The clients used the API
only, not the command line.

At efa45fd the simulator also passed a million schedules, and 100,000 with two restores.

A run on unchanged data now ends in one round, which could have left the faults nothing to hit. But the
scenarios take turns. In run 5 the median run that reached a schedule took 48 rounds and 4.4 s, and 45 of
the 318 took two rounds or fewer. A fault began during 191 of them, and 494 of the 500 faults began
during a longer one.

## Findings

No run lost, mixed or took back a version, published an invalid one, or failed to recover.

1. **The commit stage wandered.** A what-if that lived through failovers was still committing units
   after 660 rounds, where other runs of the same problem took about 73. It broke no promise, since
   it ended in time. The repair step has since been rewritten.
2. **A run seemed to start over.** Its stage went back to *price*, nearly always in the same round,
   and did so with no faults too. One round of another kind was reported under the wrong stage. The
   system was fixed, and run 2 shows none.
3. **The harness was wrong.** To take away a majority it cut two replicas off from the rest, but not
   from each other. They were a majority, and rightly accepted a run. Victims are now cut off singly;
   the check is unchanged.
4. **A promise changed.** Runs now start warm, try a short way, and may then price again, which the
   workers' logs confirmed in all three cases. The first repair (9e675cf) let any warm run return to
   pricing once. That was weaker: a restart that kept counting would have passed. So the API now says
   whether a run is `warm`, and a return is allowed only where that goes from true to false (0d58919).
   In run 5, 23 runs were seen to give up their warm start. A client still cannot tell that from a
   new leader that drops the checkpoint and the warm start together, and keeps both counts.
   One that drops only the checkpoint, planted once by hand, broke the rule four times in nine faults.

## A second reader's check

Someone who had written neither the system nor these tests checked each later change to a fault test.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Victims are cut off singly (87927fa) | Yes: finding 3. | Yes. The check is unchanged, and so is the fault for one victim. |
| A warm run may price again (9e675cf) | Yes: finding 4. | No, until 0d58919. Now `solves` may not fall either, nor the counts of an overtaken intraday run. |
| `tests/cluster/test_faults.py` starts a cluster for each test | Yes. A second run could end before the fault. | Yes. It still fails if the run is over by then. Its faults now meet only cold runs and a first version; the harness has the rest. |
| The simulator's workers answer *keep*; the gateway's test follows `plansKept` (b2468e8) | Yes. The workers did not know the task, and 30 plans no longer reached the limit. | Yes. No assertion changed. |
| The privacy recording waits for other messages (dd5f45c) | Yes. A fallen base plan now has the status that it took for a rejected one. | Nearly. The rejection's text is still required. But a warm start now holds the price too, so finding it no longer showed that checkpoints can be read. c8f0865 also looks for what only a checkpoint has. |
| A test's replica waits for its port (b45937c) | Yes, if a forking child held the port, which was not reproduced here. | Yes. Starting fails only in opening that port. Nothing now notices a port that is released late. |

The documents had also come to promise more than the list had. *Bounded* and *steady* are new, and
*prompt* went from 10 s to the documented 4 s and one for the way; in run 5 the slowest such read took 4.11 s.
Both new checks can fail. The record of run 2 has no bounds and is older than warm starts, and it breaks
them 240 and 3 times.

## A day of operation

A third reader, who had written none of the system, listed the promises again once it had a timetable,
revisions, an archive, limits and parties.

**A second kind of run, not a heavier first one.** Adding the new clients to `make faults` would have changed
the workload that the runs above passed, and a study with times has no central solve to hold a bound against.
So `make faults` is as it was, and `make faults-day` is new. `make test` has only the latter's doctored records:
a slot of 4 s is a limit on speed.

The machine's load average was 25 to 130. The second validator knows no times, so it saw runs 11 and 12 only.

| Run | Commit | Seed | Time | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| 11 | 4397163 | 11 | 13 min | 500 | 292 | 101,250 | **All kept.** |
| day, first trial | before 39dc10c | 21 | 2 min | 13 | 27 | 22,829 | *resumes* broken 6 times: finding 5. *revoked* too, as the harness did not send the page JSON. |
| day, laid out by `spread.py` on one machine | a7f2b48 | 5 | 1 min | 0 | 16 | 10,814 | *rolling* broken once: finding 6. |
| day 1 | 39dc10c | 22 | 10 min | 301 | 179 | 116,796 | *rolling* broken once: finding 6. |
| day, `unheard-revocation` only | 826c87e | 23 | 2 min | 17 | 30 | 21,120 | *revoked* broken twice: finding 7. *survives* once, by the refusal that finding 6 added. |
| the same, after the fix | e893473 | 23 | 2 min | 17 | 35 | 20,840 | All kept. |
| 12 | e893473 | 12 | 14 min | 500 | 251 | 109,707 | **All kept.** |
| day 2 | e893473 | 24 | 10 min | 301 | 135 | 116,096 | **All kept.** |

Day 2 had 19 horizons, 145 slots (5 missed, 29 refused), 1,044 revisions, 141 revocations, two rotations and
23 what-ifs turned away. At 4397163 the simulator passed 236,300 schedules of its five kinds.

What-ifs are the thin part. They get idle time only, and the machine had little: 14 and 9 were evaluated
in runs 11 and 12, and 5 in day 2, where a roll overtook most.

5. **The documents were wrong.** They said that an overtaken day-ahead run only prepares again. In a study with
   times it negotiates again, and must, as it carries the units' state from the latest version. A what-if
   does too, if it also loses its leader.
6. **A slot planned the past.** The first slot opens with no version, and so plans from period 0. When a run by
   hand committed first, the slot went on from period 0, and changed periods that had been published and had begun.
   It is now refused (5a286fb). Moving its first period on would have been kinder, but a stored request never changes.
7. **A revoked login was served, 10 s later.** A replica that had missed the revocation caught up, and answered the
   reads that were waiting before its watch on the trust file fired. Day 1 missed this: it sent such a replica a
   handful of calls, and its partitions let the administrator through. It took a call every 20 ms. A read now takes
   up the stored trust file before it returns, and the page checks a doubtful login again after its read (e893473).
   `TestAReadTakesUpARevocationBeforeItReturns` fails without the first.

Not fixed: `tieline party revoke` takes 10 s or more while one replica is silent.

### Changes to the tests since 3f7c263

No limit, timing, workload or seed of `tests/faults` or `tests/cluster/test_faults.py` had changed. The patch
`starts-over` no longer applied, which stopped `make planted`.

| Change | As strict? |
|---|---|
| `TestAgreementOnWrongPricesIsNotConvergence` allowed 10 MW for 5 (b79feb6) | No. It is now 5.01. Pricing stops at the same flows as before, 5.3 MW out, but settling then gets to 5.002 and not 4.73. |
| `TestNoAgreementIsProved` dropped its shortfall of 5 MW for ones of 50 and 1 (b79feb6) | It has all three now. |
| Two checks of the warm start's short way went (b79feb6) | So did the short way. |
| The simulator lets an area be absent from a version, and its workers take seats and recalls | Yes. A founder, or an area that has joined, may still never be absent. |
| A moved replica no longer restarts its group; the peer port's test does not verify the server | Yes. The procedure changed, and the second is about whom the server admits. |
| Operators may read runs; a node listens on two more ports; the recording waits for *confirm* | The promises changed, and the tests still name every caller and port. |
| The search of the coordinator's store takes its price from the wire (915a9ae) | Yes. It is a control, and still needs a price and a checkpoint. |

### The third reader's own changes

[The fourth reader](#the-fourth-readers-review) checked them.

| Change | Why |
|---|---|
| *resumes* lets an overtaken run with times price again. Its counts must still not fall. | Finding 5. Nothing changes for a study without times. |
| *survives* allows `horizon moved` after a roll, or for a slot that was given a past; and `no agreement` across a roll. | These are documented, and the second is finding 6's fix. |
| *prompt* and *linearizable* look at reads of versions, not at all calls without a key. | Those were the same calls. Now there are others. |
| A disk that is rolled back takes its trust file with it. | Stricter. |

## The release check

A fourth reader, who had written neither the system nor its tests, listed the promises once more from the requirements and the
documents. That added one check and thirteen rows under *not checked here*. Two of those had no test at all: that the later
of two people who revise a file is told, which now has one, and that a slot gets in beyond `publishing_runs`, which has not.
Nothing times the reply to a write either.

`cmd`, `internal`, `proto` and `python` are the same at 6e61d77 and fbec9ac. These are all the runs that were made.

| Run | Commit | Seed | Time | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| day, laid out by `spread.py` on one machine | 6e61d77 | 5 | 1 min | 0 | 12 | 9,124 | All kept. |
| 13 | 6e61d77 | 13 | 13 min | 500 | 274 | 101,586 | **All kept.** |
| day 3 | 6e61d77 | 25 | 9 min | 301 | 186 | 111,326 | **All kept.** |
| 14 | fbec9ac | 14 | 12 min | 500 | 303 | 93,010 | **All kept.** The second validator rejected ten: finding 8. |
| day 4 | fbec9ac | 26 | 9 min | 301 | 160 | 110,506 | **All kept.** |
| 15, separate machines | fbec9ac | 6 | 9 min | 16 | 201 | 68,376 | **All kept.** |
| day 5, separate machines | fbec9ac | 7 | 9 min | 16 | 132 | 108,434 | **All kept.** |

Run 15 and day 5 each had seven virtual machines, and the faults of run 4. The destroyed machine was away for three minutes,
and its successor's two replicas caught up within 1.3 s of starting. Day 5 had 18 horizons, 134 slots (4 missed, 30 refused),
878 revisions and 119 revocations, but no archive, logins or rotation. Only three what-ifs were evaluated in the two, against 80 in
the four full runs on one machine. The planted bugs were not tried again, though their patches apply.

The second validator passed all 286 results of run 13 and all 202 of run 15. The simulator passed 139,000 schedules of its five kinds.

8. **The second validator cannot judge every intraday version.** It holds the whole horizon against one scenario, and rejected
   10 of the 327 results of run 14 for one tie's ramp, and for nothing else. Each was intraday, and kept a past that was planned
   under `tie-outage`, which lifts that ramp. A separate calculation found every excess in a kept period, equal to the version
   before, and none from the first open period on. [Today's data are not held against the past](../docs/formats.md), so nothing was changed.

### The fourth reader's review

| Change | As strict as the promise? |
|---|---|
| *resumes* lets an overtaken run with times price again | Nearly. It excused a run for its whole life, even before the other had committed. It now does so only from then. It still excuses a what-if that kept its leader, which a client cannot see. |
| *survives* allows `horizon moved`, and `no agreement` across a roll | Yes. The documents had left out two of the cases, and now name them. No run in this section was refused for no agreement. |
| *prompt* and *linearizable* look at reads of versions; a disk takes its trust file with it | Yes. |
| *one outcome* excuses a run that was always turned away (not listed above) | No. It did so in `make faults` too, where *admission* does not run. It now does so only in a day. |
| *honest errors* leaves out guests (not listed above) | Yes. *Revoked* judges them. |
| `TestAgreementOnWrongPricesIsNotConvergence` allows 5.01 MW for 5 | It is looser than it was, and fails at 5. But 5.01 MW there wastes under 0.03% of the value traded, where the method promises 0.1%. Without the test on residuals the flow is 194 MW out, and it fails. |
| `test_nothing_else_listens` allows the monitor's and the page's ports | Yes, for ports: each node must still have exactly those listed for it. But only the API's port was searched for back doors. The monitor's now is too, and `tests/page` tries the page's without a login. |

The fourth reader's own changes (4f1ad37) only add complaints: the two above, and that a group without a majority serves no version.
Each has a doctored record. Runs 13 and day 3 were judged both with and without them, and the records of runs 6, 12 and day 2 still pass.
A fifth reader found all three stricter, but that the doctored record for *resumes* also failed the old check, for another
reason. It was corrected as they proposed, and now fails only the new one.

## The check of the final code

After the release check the workers, the pool, the pace and the polishing changed again. Another reader, who had written none of the
system, went through the requirements and the documents once more. These promises could show in a client's record, and nothing checked them:

| Promise | Now checked by |
|---|---|
| A stopped solver is woken, and a wedged or crashed one replaced. | Three stories in `make faults-pool` |
| Forty what-ifs do not starve a run that publishes, even in a failover. | A fourth |
| An intraday what-if is feasible, and all areas give it the same past. No load had asked for one. | The pool's planners; *feasible*, *whole* |
| A submission or cancellation is answered in 4 s. | *Prompt*, with the pool's dispatchers, who wait 15 s |
| A run is not given up before its deadline, and is refused soon after it. | *Deadline*, *prompt*, in every kind of run |

Three more new promises are beyond a client, and joined those [not checked here](../tests/faults/PROMISES.md#not-checked-here).

**A third kind of run,** for the reason that there was a second: the loads, stories, limits and timing of the other two are as they were.
What-ifs were rare in those because back-to-back runs leave no worker to spare, so the pool's load has none. The added complaints
have doctored records, and the records of runs 14 and 15 and of days 2 and 5 pass them. On the code of 6b0a33f, whose workers did not look
after their solvers, `stopped-solver` and `wedged-solver` each break *available*, as they should.

These are all the runs that were made, but for those two controls and the planted bugs. The load average was 20 to 75.

| Run | Commit | Seed | Time | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|---|
| 16 | 94f0861 | 15 | 14 min | 500 | 274 | 15 | 105,244 | All kept. |
| day 6 | 94f0861 | 27 | 9 min | 301 | 183 | 18 | 113,782 | All kept. |
| pool 1 | 94f0861 | 31 | 9 min | 225 | 63 | 104 | 69,774 | All kept. |
| pool, laid out by `spread.py` on one machine | 844d0e5 | 1 | 1 min | 0 | 6 | 28 | 6,320 | All kept. |
| 17, half as long | 844d0e5 | 16 | 7 min | 257 | 161 | 12 | 51,219 | All kept. |
| 18 | **3f80413** | 17 | 15 min | 500 | 292 | 19 | 108,629 | **All kept.** |
| day 7 | **3f80413** | 28 | 9 min | 301 | 165 | 20 | 109,446 | **All kept.** |
| pool 2 | **3f80413** | 32 | 9 min | 225 | 65 | 84 | 74,988 | **All kept.** |
| 19, separate machines | **3f80413** | 8 | 9 min | 16 | 222 | 2 | 66,171 | **All kept.** |
| day 8, separate machines | **3f80413** | 9 | 8 min | 16 | 208 | 32 | 101,692 | **All kept.** |
| pool 3, separate machines | **3f80413** | 10 | 7 min | 16 | 55 | 126 | 58,156 | **All kept.** |
| day, for finding 11 | 3f80413 | 1 | 2 min | 16 | 45 | 4 | 30,070 | All kept. |

Each run on separate machines had seven of two cores, and the faults of run 4. The destroyed machine was away for 1.5 to 2.5 minutes, and its
successor's replicas caught up within a second of starting. Pool 3 had the load alone: two workers an area, and no injured solver. Day 8 had no archive,
logins or rotation. At 3f80413 the simulator passed 417,000 schedules of its five kinds, which is 30% of `make simulate`. The only later change to
the system, e9cf076, is to how `tieline down` waits for processes that have ended. Only [the repeat](#the-repeat-after-the-last-fix) had it.

The second validator passed all 865 results of runs 18 and 19 and pools 2 and 3 as they were. It knows no times, and so saw no day.
It has now also passed the ten of finding 8, given their scenario with the ties' ramps lifted in the kept periods and nowhere else.

Findings 9 and 10 come from reading the changes since 6b0a33f. None of those weakened a test: the privacy recording unpacks the compressed
orders and its search already saw through gzip, and the modelled areas' new `lumpLoss` is 0 in every older test.

9. **A failover near the deadline would have repeated solves.** A job was named by its whole task, which had come to hold the time left for a
   search. A new leader has less, so its orders would have missed the stored results. The name now leaves that out (fb39e36).
10. **A solver that hangs while it loads is not replaced.** The documents now say so (713b7cb).
11. **A planted bug was missed.** `make planted` caught all twelve at 3f80413. Six were also tried beside it, for fear of running out of time, and
    there the gateway that takes up the newest file got through. It shows only in a run that was seen under way, then lived through a gateway's
    failover, and reached a schedule. That trial had no such run; day 7 had 22. So the trial depended on chance. It now adds the story
    `revised-meanwhile` five times, which in one try made eight such runs, and broke *revisions* twelve times. The same stories pass without the bug.

Not fixed: an area's stored state gained a field in 98c6a33, and by the code a worker from after it cannot read a state from before it. A run that is open while
its workers are upgraded across that commit may be refused. Nothing was tried.

### The repeat after the last fix

One more reader, who had written neither the system nor its tests, ran each kind once, side by side. The system at 48c2f71 is that of e9cf076.
The harness stops its nodes itself, so these runs have that fix but do not exercise it.

| Run | Commit | Seed | Time | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|---|
| 20 | **48c2f71** | 118 | 11 min | 500 | 508 | 45 | 88,610 | **All kept.** |
| day 9 | **48c2f71** | 129 | 9 min | 301 | 182 | 32 | 110,872 | **All kept.** |
| pool 4 | **48c2f71** | 133 | 9 min | 225 | 64 | 92 | 76,536 | **All kept.** |

The second validator passed all 709 results of run 20 and pool 4 as they were. The same reader reviewed the changes above.

| Change | Finding |
|---|---|
| The pool, and the new complaints (1e90842) | They only add: the older runs keep their limits, timing, loads and seeds. Six new clauses were removed in turn, and five failed a doctored record. That areas agree on a what-if's past had none, and now has. |
| Whether those can pass for want of cases | In pool 4 all 23 injuries found a solver, and 28 intraday what-ifs named a past in every area. Two checks are thin. Only the pool can see a slow write, and three of its 889 took over 3.1 s. A fault at the coordinator excuses a late refusal, which left 13 of the three runs' 171 to be judged; the latest was 75 ms late. |
| `revised-meanwhile` (8d4c154) | The bug, the check and the earlier stories are the same. Two more trials both caught it, each also in runs that the story had held up. `make faults-day` does not tell it and still relies on chance, which brought 29 such runs in day 9. |
| The ten of finding 8, with ramps lifted in the kept periods | Sound beside *feasible*, which compares the past, and the step into the first open period is still judged. It lifts more than it must, so each excess was traced to the `tie-outage` version that had planned it. With only those lifted, all ten pass. |
| Stopping a cluster (e9cf076) | The fix is right. Its test fails on the old code, but passed without the handling of `OSError`, which is what a real thread causes. A second test now uses one. |

## The check of outages, revisions, clocks and partitions

Another reader, who had written none of the system, listed the promises that were added after eb95a54, reviewed the changes to the
tests up to b5fec38, and tried each new feature from the command line on real clusters. The machine's load average was 50 to 400.

**A fourth kind of run, and an option.** The older kinds keep their loads, limits, timing and seeds. `make faults-events` adds to a day of
operation what no load had sent: overlapping outages of units and ties, runs that name no period, and scenarios that are deleted under
their runs. `make faults-slow` gives one area a slow solver. Each new check has doctored records and a planted bug.

These are all the runs, but for the planted bugs. The method changed at e1686b6, and "new" marks a draft of that commit.

| Run | Commit | Seed | Faults | Versions | Verdict |
|---|---|---|---|---|---|
| events, first trial | ec33ed1 | 41 | 45 | 40 | Two of the new checks were wrong: see below. |
| events | bbebce9 | 42 | over 300 | 165 | Two more were. *Prompt* broken once. |
| partitions | bbebce9 | 1 | 55 | 242 | **All kept.** The second validator passed all 261 results. |
| clocks, with events | bbebce9 | 43 | 150 | 136 | *Revoked* broken by one login, and *prompt* five times. |
| day | 28ff207 | 1 | 324 | 140 | *Prompt* broken four times. |
| events, laid out by `spread.py` on one machine | d4ecf00 | 5 | 0 | 13 | All kept. |
| pool | a6e956a | 1 | 346 | 120 | **All kept.** |
| clocks, with events, after the fix | 9887f4b | 43 | 150 | 139 | **All kept.** |
| a short day, as a control | eb95a54 | 1 | over 40 | 26 | All kept. |
| the same | new | 1 | over 40 | 17 | *Resumes* broken 13 times. |
| the same, after the fix | a539e1f | 1 | 46 | 23 | **All kept.** |
| events | new | 42 | 317 | 147 | *Resumes* broken 31 times, and *survives* once. |
| slow, seven stories | a539e1f | 1 | 54 | 45 | **All kept.** |

Four more were stopped for lack of time, before anything was read back: the first kind on the old method (476 faults) and on the new (277), and the pool (140)
and the slow area (218) on the new. They prove nothing about what needs the final reads. None broke *linearizable*, *monotonic*, *durable* or *deadline*. The three
on the new method broke *resumes*, and the slow one *survives* three times. Full runs on the new method [came afterwards](#the-check-of-the-new-method).

The new checks were themselves wrong four times, and each was put right without touching what the older kinds of run must meet. A deleted
scenario's run is refused as *cancelled*, and not as bad input. Ending an outage could bring back an earlier file, which the checker took
for an older revision. The detail of "version 0" is the grid in force, which an outage changes. A plain run for the first version is refused
if another run gives it a past, which the documents now say.

### What was found

No run lost, mixed or took back a version, published an invalid one, or ignored an outage.

| Finding | How | Now |
|---|---|---|
| The new method reported *confirm* and then *price* when it tried the base version's flows first, or when an area turned slow. No work was lost, but a client could not tell that from starting over. | *Resumes* | The report was changed, and the check was not (a539e1f). Every trial in `internal/method` now asserts it. |
| The new method refused three runs as "the solver keeps failing". After `keep`, an area's `bound` had a residual that was not finite, three times in a row. | *Survives* | Fixed in 2297ee3, and not seen since. |
| A what-if missed a deadline of ten minutes, beside a slow area and back-to-back runs, at a load average of 200 to 500. | *Survives* | **Open.** What-ifs get only idle time, so it needs a quiet machine to judge. |
| A replica whose clock had just jumped back made a login that had already expired. | *Revoked*, with wrong clocks | It asks the other replicas first. |
| After a dispatcher had loaded another grid, `tieline load` on a local cluster said "Up to date" and loaded nothing. Runs were declined with the advice to run `tieline load`. | By hand | It always loads the public files. |
| A patch named `grid.jsn` or `areas/a.JSON` validated, and ran as an empty scenario. | By hand | It is an error. |
| A run that was submitted as its scenario was deleted could be stored afterwards, and commit. | Reading, and then the simulator | The write that accepts a run compares its scenario. |
| An archive that hangs held four reads for ever, and with them that caller's reads of the latest version. | By hand, with a pipe in place of a file | A read gives up after 3 s. |
| Two planted bugs no longer compiled, which stopped `make planted`, and `spread.py` sent unsigned cards. | Running them | Mended. `make test` still notices neither. |
| A leader with 25% loss handed over after 2.6, 5.3, 5.8, 6.8, 7.3 and 16.9 s, the last in a stall of the machine. With 200 ms of delay it took 2.2 to 3.7 s. | `make faults-partitions` | **Open.** The aim is 5 s, which [quiet machines met](partial-partitions.md). |

Three smaller traps are left. A second `outage --over` cancels the maintenance that the first one spared. An outage that was recorded after a backup
is lost in a restore, and only the refusal, not `tieline load`, reminds a person of that. A script that calls `LoadArea` itself must carry `recorded_outages` over.

### Runs that broke *prompt*

Three of the runs above did, and so had an earlier one at a load average near 300, with a read of 5.7 s and a refusal 2.2 s late. In those three the late calls
fall into two moments, and in each a second cluster on the same machine stalled in the same second: its reads went from under 0.1 s to over 3 s. The code counts its
4 s from a call's arrival, and the overruns varied from 0.03 to 2 s. So the machine was at fault, although a probe that only slept and synced noticed
nothing in the second stall. The earlier run has no such witness. Its other groups' reads were taking 0.3 to 1.2 s with no fault in force, which
points the same way. The limits were left as they are, and these runs count as failed.

Another earlier day had 125 of 322 runs refused at their deadlines, and kept every promise. *Survives* shows that all of those had deadlines of seconds: slots
of 4 s and the hurried dispatcher's. Side by side on the busy machine, eb95a54 refused 11 of 31 slots, and the new code 17 of 34.

### Changes to the tests since eb95a54

No limit or seed had changed, and no load of the harness. Two stories had new timing.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A first slot no longer races a run by hand (9a4639a) | Yes. It relied on who won by 20 ms. | Stricter on the reason, but the race was gone. `TestAFirstSlotRacesARunByHand` brings it back, for either winner. |
| The area stays away until its slot is refused (075b662) | Partly. Once it is back, the reason may name another area. | No. Nothing tried an area that returns 100 ms before the deadline. `TestASlotIsRefusedWhenAnAreaReturnsTooLate` does. |
| The simulator's and the harness's runs set `rewrite_past` | No. The default changed, and this keeps their old workload. | Yes. But no fault met a plain run, and now `make faults-events` has them. |
| The simulator holds a run to one revision for each base version | Yes, since an overtaken run must take newer files. | Yes. What-ifs keep the old rule, and a new audit forbids older files. |
| *Revisions* excuses an overtaken run | Yes, likewise. | As strict as a client can be. It also excuses a run whose base no client had seen yet. Its planted bug is still caught. |
| A simulated operator reloads and confirms after each restore | Yes. Publishing now waits for that. | Yes. The wait is bounded, and a refusal for it without a restore breaks the test. |
| A round's name includes its branch; the leader's clock is two clocks | The protocol changed. | Yes. Each has a planted bug. |
| The rogue area's test confirms the files at its end | Yes, for the tests that share its cluster. | Yes. It comes after the last assertion. |
| Two followers crash, where they had stopped in order, before one must wait | Yes. An orderly stop now lets a member rejoin. | Yes. |
| Unread damage is to a record's framing, where it had been to its value | No. | No. It now has both. |
| The short run with partial partitions is new | | It did not judge its record, and now does. |
| The privacy tests know new calls, tasks and metrics | The protocol changed. | Yes. Every caller is still named, and more tables are measured. |
| The planted bugs were ported | | Yes, but for the two that did not compile. All sixteen were then caught. `no-fsync` needs a power cut, and was not tried. |

Two of the three new bugs were **missed** as first planted, because a second guard in the system stopped each. They were planted again as the original
mistakes. So under this load hardly any run is in a position to commit after its scenario's deletion: another version overtakes it first.

This reader changed one test, which the next reader reviewed. `test_a_run_that_is_overtaken_takes_an_outage_that_was_loaded_meanwhile` failed once, because its
slow run needed one call on unchanged data, and so was not overtaken. That run now has a scenario, and the order is asserted.

## The check of the new method

Another reader, who had written none of the system or the harness, repeated the check after the fixes above. The single machine had a load average of 20 to 120.
These are all the runs, but for a day of operation that was stopped after a minute to make room.

| Run | Commit | Seed | Faults | Versions | Verdict |
|---|---|---|---|---|---|
| first kind | fba68d1 | 1 | 535 | 290 | **All kept.** |
| events | fba68d1 | 42 | 325 | 185 | **All kept.** |
| partitions | fba68d1 | 1 | 55 | 225 | **All kept.** |
| slow | fba68d1 | 1 | 274 | 66 | *Steady*, *available* and *survives* broken once each. |
| first kind, separate machines | fba68d1 | 8 | 25 | 381 | **All kept.** |
| events, separate machines | fba68d1 | 9 | 25 | 393 | **All kept.** |
| `no-fsync` as a control, separate machines | fba68d1 | 10 | 15 | 366 | Caught as *durable*: the first power cut of all machines took version 74 back to 67. |
| slow, after the fix below | dcbac31 | 1 | 235 | 76 | *Stays up* broken once, and *available* with it. *Steady* was kept. |
| pool, stopped for lack of time | 50e8850 | 1 | 308 | 100 | Nothing was read back. The checks that do not need that were kept. |
| day, stopped for lack of time | dcbac31 | 1 | 242 | 82 | Nothing was read back. Every complaint was about a read, run or call that the stop had cut short. |

The second validator, which knows no times, passed all 987 results of the four runs without them at fba68d1, the control aside. None of these has the changes to the method after dcbac31.

Each run on separate machines had six servers of two cores and a client. Four power cuts took a replica of every group, and four took every server, one of them 7 s after a restart.
There were seven partitions, of which two were one-way and three partial. One machine at a time lost 25% of its packets, six times, or delayed them by 200 ms, three times. One machine
was destroyed, and the replicas of its empty successor caught up about a second after they started. New runs committed during every partition that left each area in touch with the coordinator.

### What the slow area showed

| Finding | Cause | Now |
|---|---|---|
| *Steady*: on unchanged data a run moved the flows to a schedule that was 7% dearer. | The slow area was asked whether its old plan still stood only if the other areas' residuals were small. Otherwise the base version dropped out of the comparison. | Once the prices have converged, the slow area is asked whenever the others' plans stand (dcbac31). That can cost one more slow call, which was not measured at full size. |
| *Available*: no new run committed for two minutes. | An intraday run was overtaken more than twenty times, mostly by runs with deadlines of seconds, which wait their turn for only half of their time. Later runs with long deadlines then waited behind it. Each attempt took about 55 rounds of up to a second. | **Open** then. It costs time, and gave no wrong answer. [Since fixed](#the-slow-area-again). |
| *Survives*: a what-if missed its deadline of ten minutes, after 30 rounds. | What-ifs get only idle time, and the slow area's two workers probably had almost none. | **Open** then, and [since fixed](#the-slow-area-again). |

The harness stopped at the second of these, so it read nothing back, and *atomic* and *one outcome* could not be judged. It also reported *resumes*, wrongly:
the coordinator's log shows that the run had been overtaken, but the checker excuses that only in a run whose end it knows.

The repeat found something else. A tenth of a second after a bit was flipped in the filing of the record `replica/claim`, the coordinator's leader
exited with status 1 and logged nothing. It should have repaired itself. Started again, it copied the group's state and caught up within 4 s.
We then found one way in which that can happen. etcd's messages were sampled, fatal ones included, and its logging library ends the process silently, with status 1,
for a fatal message that it drops. Three readers of one damaged record are enough. `TestEveryFatalErrorOfEtcdReachesTheReplica` ended in the same way, and
fatal messages are no longer sampled. That fits what was seen, and we have since [reproduced such an exit](damage.md#an-exit-without-a-reason). This run too ended before anything was read back.

Two more runs were made at cd202cb. The one with a slow area kept 19 promises and broke *survives* again, by a what-if that missed its deadline. The one of the first kind
was stopped before anything was read back, after 535 faults. The second validator passed all 322 of their results. **No complete run has been made since.**

### The slow area again

What-ifs now [get a share of the workers](what-ifs.md), and a run that is overtaken again [inherits the deadline](overtaken-runs.md#urgent-runs-that-cannot-wait) of the run that overtook it.
These are all the runs of `make faults-slow`, with seed 1, at load averages of 30 to 110. The author of the fixes made them.

| Commit | Faults | Versions | What-ifs evaluated | Verdict |
|---|---|---|---|---|
| f168e35, before the fixes | 276 | 77 | 2 of 3 | *Survives* broken once. |
| 1211284 | 284 | 119 | 14 of 14 | **All kept.** |
| 9e2bec9 | 284 | 119 | 13 of 13 | *Prompt* broken 129 times, and the others kept. |

All 129 late replies came within the same 30 s. Two other clusters ran on the same eight cores, and their solves fell to about a third in 20 of those seconds.
So the machine was probably at fault, but the run counts as failed.

*Resumes* excused an overtaken run only if a client had heard its outcome. A run without one now counts as still open, and two doctored records test both sides of that.

`TestALeaderHandsOverBeforeItStops` failed once at a load average over 200. Its log shows that the transfer of leadership timed out while a follower took over a second
to apply one write. A stopping leader waits only 300 ms for the transfer, and then leaves the others to hold an election. That was left as it is.

### The time that a hand-over takes

| Machines | 25% loss | 200 ms of delay |
|---|---|---|
| Separate, the coordinator's leader | 2.3 to 5.5 s, and over 5 s in one trial of eight | 2.2 to 2.5 s in four trials |
| Separate, a gateway's leader | 2.3 to 5.4 s, and over 5 s in one trial of nine | 3.8 to 4.1 s in three trials |
| One busy machine | 3.7 to 9.2 s, and over 5 s in five trials of six | 2.2 to 5.0 s in six trials |

So the aim of 5 s is usually met under loss, but not always.

### The review of changed tests

| Change | As strict? |
|---|---|
| The exemptions for a day with events | Yes. Each needs a plain run, an outage or a scenario that is deleted, and the older kinds of run have none. After an outage command, *revisions* accepts any higher revision, and not only the next. |
| The overtaken run that must take an outage has a scenario | Yes. It checks both plans as before, and now their order too. |
| The ported bugs `no-catch-up` and `turned-away-starts` | Yes, by reading. They were not run again. |
| The trials in `internal/method` remember what each state holds | Stricter. No assertion was removed, and an answer without a cost or a bound is now infinite, as a real area's is. |
| Unchanged data need not end in one round if only the last period is open (e1686b6) | No. That case took 12 rounds and had no limit left. The search is intended, so the test now requires that a second such run takes one round. This reader wrote that, and the author of the first change reviewed it. |

## The check of held areas, reactances and engines

A reader who had written none of the system or the harness listed the promises of these additions in
[PROMISES.md](../tests/faults/PROMISES.md), and added three kinds of run: `make faults-hold`, `make faults-loops` and
`make faults-bids`. The older kinds kept their workloads and seeds.

These are all the runs at b0c2792. Each ran to its end, including the final reads. The first seven each had a virtual
machine of eight cores to themselves, with the harness built beforehand and given the options of the `make` target.

| Run | Seed | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|
| first kind | 1 | 550 | 366 | 29 | 108,523 | **All kept.** |
| slow | 1 | 284 | 127 | 13 | 113,025 | **All kept.** |
| events | 1 | 335 | 193 | 13 | 122,227 | **All kept.** |
| partitions | 1 | 55 | 239 | 18 | 58,705 | **All kept.** |
| hold | 1 | 352 | 236 | 15 | 66,685 | **All kept.** Ten versions held an area. |
| loops | 1 | 91 | 28 | 3 | 37,104 | **All kept.** |
| bids | 1 | 91 | 64 | 7 | 19,084 | **All kept.** |
| separate machines, default improving | 8 | 20 | 69 | 5 | 75,630 | **All kept.** |
| separate machines, 3 s of improving | 8 | 8 | 118 | 12 | 26,567 | **All kept.** |

The second validator passed all 1,349 results of the eight runs without times. It applies the loop law too.

The separate machines were six servers of two cores and a client. The first run had four power cuts of every server, one
of them 7 s after a restart, and four of one replica in every group, after one of which a machine came back with empty
disks. It also had six partitions, one machine that lost 25% of its packets, and one that delayed them by 200 ms. Beside
the usual clients, a script loaded and deleted scenarios 1,338 times, and had to repeat 331 calls. Every replica's audit
log then had each change exactly once, in order and without a gap, and no entry had changed since it was first read.

That run was meant to limit improving to 3 s, but `spread.py` lost the setting when it enrolled the nodes again. So it
had the default, and 11 of its versions took the full two minutes, and 900 to 1,200 rounds, on three areas of ten units
at most. `spread.py` is mended. The second run had the limit, three power cuts of every server, one of a replica in every
group, and three partitions. A new run committed during each of those partitions.

Under 25% loss, the coordinator's leader handed over after 6.1, 6.9 and 9.1 s, and a gateway's after 3.2 to 4.5 s. With
200 ms of delay it took 2.2 to 3.9 s. So **the aim of 5 s was missed** in all three trials of the coordinator under
loss, on a machine that ran nothing else. No check holds the system to that aim.

The kinds `day`, `pool` and `clocks` were not run. The 17 planted bugs compile, but were not run either, and no bug was
planted in the daemon for the new check *held*, which has only doctored records. The study of `make faults-loops` has one
loop, of two parallel ties.

### The trials before that

These ran at 14fd319 or shortly after it. The first five shared eight cores, which was a mistake: the load average
reached 300. Two earlier starts of the first two were lost after three minutes, when the machine's disk filled up.

| Run | Faults | Verdict |
|---|---|---|
| first kind, stopped | 102 | *Prompt* broken 3 times. Nothing was read back. |
| slow, stopped | 70 | *Steady* broken once, and *prompt* 5 times. Nothing was read back. |
| loops, stopped | 72 | *Prompt* broken 73 times. *Honest errors* once: `tieline run` gave up with status 4 while a restarted replica checked its disk and the other two did not hear each other in time. Nothing was read back. |
| hold | 1 | *Available* broken, and *prompt* 5 times. No new run committed for two minutes after the first fault. |
| hold, and again on a machine of its own | 34 each | *Survives* and *available* broken, by a mistake in the new story. |
| bids, on a machine of its own | 91 | *Bounded* broken 60 times, by a mistake in the new kind. |
| loops, events, slow and the mended hold, each on a machine of its own | 91, 335, 284, 352 | All kept. |

We put *prompt*, *honest errors* and the first *available* down to the overload, because none of them recurred on
machines of their own. That is not a proof, and these runs count as failed.

***Steady* was a bug.** A hurried run on unchanged data made new plans at the old flows. One plan missed a flow by
0.01 MW, and the run published the mean of the tie's two ends, which was 0.005 MW from the old flow. The old flows now
stay if every plan is within 0.125 MW of them (4f2a789).
`TestANewPlanThatMissesTheOldFlowsByKilowattsDoesNotMoveThem` fails without that.

**Two of the new tests asked for more than is promised,** and were corrected in 70464a4. The story `held-between-runs`
demanded a hold from period 0 after an intraday version, whose earlier periods had been confirmed under another
scenario. The system rightly refused, and the story now repeats that version's first open period. And `make faults-bids`
demanded a bound, which `--bids-only` need not prove. It now accepts a result without one only if the result says why.
The author of these tests made both corrections, and **nobody else has reviewed them yet.**

### Changes to the tests since f168e35

| Change | As strict? |
|---|---|
| The harness, `tests/cluster` and `tests/privacy` limit improving to 3 s | Yes. No check changed, and it keeps their runs about as long as they were. But only `make faults-loops` now has the default. In `spread.py` the limit had no effect, and now has. |
| *Resumes* treats a run whose outcome nobody heard as still open | Yes. Such a run breaks *one outcome* anyway, and one that nothing overtook still breaks both. |
| The simulator audits a held area by other rules | **No.** It excused any version that named an area as held, even if no run had allowed that. It now requires the permission, and that one area takes part (ea5451d). |
| The simulator lets a version leave out an area that has left, and waits for that area's faults to end before its audit | Yes. Only two tests can mark an area so, and it must still say that it is absent. No run waits for such an area, so the audit has to. |
| The simulator's workers, storms and inquiries follow the new protocol | Yes. No assertion changed. |
| The planted bugs `deleted-scenario-runs` and `late-commit` were ported | Yes, by reading. |
| An area is sent terms for its own ties only | **No.** Once the task *keep* had terms, the test looked at those alone, and no longer at its other two tables. It now looks at all of them, and bounds the series too (ea5451d). |
| The privacy tests know new fields, calls, metrics, loops and an integer-only worker | Yes. The lists are still exact, and the new strings are names of areas. |
| The rogue area's forged answer has relaxed exports | Yes. The test still requires that the same answer is accepted for the rogue's own area. |
| A run's history need not end with the round that agreed | **No.** Any sample without a mismatch passed. The test now requires a round of the confirm stage within 0.5 MW (ea5451d). A first attempt required the last round to agree under `--improve-for 0`, and failed, because that round was in the fix stage. |
| `test_a_login_only_reads` is gone | Yes, for the new promise. `tests/page/test_rights.py` tries every other kind of login, and that no login makes another. |
| A background solver is confined to a few processors, where it had been paused | The design changed, and the test is exact about the new share. |
| The page's tests moved their fixtures and follow new wording; a missing `gap_bound` counts as 0 in one comparison | Yes. |

The five promises in `docs/guarantees.md` mean what they did at db0f4dc, apart from the stated exceptions for
reactances and for engines without a bound. One sentence had become false: areas that are not slow now send
`relaxed_exports_mw` too. It is corrected.

## The check at full size

A reader who had written none of the system listed the promises again from the documents, and taught the harness to run
[twelve full-size areas on separate machines](../tests/faults/README.md#at-full-size). The checker gained *audit log*,
*answers listed* and *stranger*. *Consistent* now allows a plan 0.25 MW from the schedule, where it allowed 0.5. The two gaps
that [a second reader](#a-second-reader-of-those-changes-to-the-tests) had left open are closed: a hold needs a fault in every
worker of that very area, and the reason for a missing bound must name the held area or the engine.

One check became looser, for the new kind alone. Its first trial, on a small study, broke *resumes* four times, because runs
from period 0 priced again after they had been overtaken and a file had been revised. The documents promise exactly that,
so the check now allows it. Somebody else reviewed the change.

Each machine injures its own nodes by a shared seed. The alternative was a controller that commands them, which would have
needed a remote channel and would itself have been cut off by the partitions. Only a triangle of ties has reactances,
because with all of them three trial runs took 21 to 85 s each, and hundreds of runs would have cost too much.

These are all the runs. "Nine machines" means three of two cores for the coordinator, three for the gateways, two of eight
cores for the workers, and a client. Besides the rota they had six partitions, packet loss, delay, three power cuts of one
machine and one of all. The others shared one busy machine with other work and with each other.

| Run | Commit | Faults | Versions | What-ifs | Verdict |
|---|---|---|---|---|---|
| the full-size load on a small study, as a trial | 1dc32ce | 45 | 38 | 7 | *Resumes* broken four times, by the mistake above. |
| full size, slow area at 4 s, nine machines | d8a3314 | 204 | 254 | 44 | ***Steady* broken once.** |
| full size, slow area at 40 s | f7d5f60 | 165 | 23 | 4 | ***Prompt* broken six times.** |
| full size, slow area at 4 s, nine machines, the same seeds | 461d2fe | 204 | 181 | 33 | All kept. Five versions held an area. |
| first kind | 461d2fe | 549 | 381 | 37 | All kept. |
| slow | 461d2fe | 284 | 121 | 12 | All kept. |
| hold | 461d2fe | 352 | 213 | 13 | All kept. Twelve versions held an area. |
| loops | 461d2fe | 91 | 28 | 2 | All kept. |
| bids | 461d2fe | 91 | 58 | 3 | All kept. |
| partitions | 461d2fe | 55 | 227 | 19 | All kept. |
| clocks | 461d2fe | 150 | 260 | 22 | All kept. |
| events | 461d2fe | 336 | 217 | 19 | All kept. |
| pool | 461d2fe | 354 | 123 | 212 | All kept. |
| day | 2f0f393 | 329 | 124 | 0 | **Failed: three runs never left the price stage.** |

***Steady* was a bug.** A run from period 0 followed an intraday version on the same data, and moved flows by up to 731 MW to
a schedule that cost 40 more. The intraday run had stored the flow that a tie's ramp forced in its first open period. The
next run took that for a loop that could now go, and never tried the old flows. Nine of 20 such runs skipped them. After the
fix (aa1ac70), all 13 tried them.

***Prompt* was probably the machine,** whose load average was over 100 on 32 cores. The five replies that the report shows
took 5.2 to 6.5 s, all within 17 s, at a time when 26 replicas logged slow disks or reads. That is not a proof. The run counts as failed, and has not
been repeated on separate machines. [A repeat on one idle machine](bugs/h17-unexplained-failures.md), with later code, kept every promise.

**The day found pricing that does not end.** Just after the horizon had rolled, a publishing run took over 16,000 rounds of
pricing, and two what-ifs over 3,000 each, with no fault in force. In the first, the mismatch stayed at 0.016 MW, and the
stopping test failed 53 times. Each failure softens the weights, which fell from 0.2 to 0.00008.
The harness gave up after four minutes and read nothing back, so it also reported *one outcome*, *atomic*,
*archived* and *admission* as broken.

After a roll, the areas started a tie's ramp from the flow that they had carried over, which was 78 MW. The coordinator started it
from `flow_t0_mw`, which was 12.78 MW. The clearing thus kept the first period's flow within a limit that no area had, and the
areas' residuals could never vanish. A gap bound in such a run was also against the wrong limits. A version now records the carried flows, and
the method starts from those (bae4b71). `tests/cluster/test_carried_flows.py` fails without that. We did not replay the stuck run itself.
`make faults-day` then kept every promise at bae4b71, with the same seed, through 15 horizons and 204 versions. A version that rolled
under an earlier build has no such record, so the fault can persist there until the next roll.

### The wait under faults

These are the timed runs, in seconds. With so few runs, the slowest 1% is the worst run. The aim is at most 10 s more under
faults, over 300 runs.

| Slow area | Commit | Without faults: runs, median, worst | Under faults: runs, median, worst |
|---|---|---|---|
| 4 s | d8a3314 | 32, 5.3, 13.2 | 59, 8.5, 18.9 |
| 4 s | 461d2fe | 33, 8.9, 14.1 | 57, 9.0, 18.4 |
| 40 s | f7d5f60 | 2, 40.8, 41.0 | 9, 45.3, 84.7 |

A run takes about 5 s if it keeps the flows and about 10 s if it negotiates, so the median depends on which kind happens to be
more common. Runs that overlap are not timed, and the slowest of them took 34 s and 50 s. The power cut of every machine fell
among those both times. Two scenarios replace an area's demand, so a revision changes nothing under them, although
*revisions* still checks which file was used.

### The upgrade from eb95a54

Four parties, each with its own installation, followed the runbook's procedure from protocol 1 while runs and reads went on.
It was done on one machine, with a small study and without systemd. Runs were refused for about a minute, each with a reason that
said what to do. Versions, plans, keys and an outage were kept. One step was wrong: every build has the same version
number, so `pip install` of a new wheel over an old one did nothing. The runbook has been corrected.

### Changes to the tests since 1dc32ce

| Change | As strict? |
|---|---|
| The test that an area is sent terms for its own ties only learnt of offers | **No.** It lost sight of the task *keep*'s own tables, and did not bound the size of the bids. Both are restored (9e4a584). |
| The case `engine-patience` switched off two settings at once | **No.** Each has its own case again (bc52e12). |
| The case `kept-stiffness` is gone | **No.** Its replacement shows that the weights are stiffer, and no longer that schedules are cheaper for it. |
| The runbook's test of a new area, and the benchmark's test, limit the search to 3 s | Yes in their assertions. The first no longer changes the grid late in a long search. |
| The simulator's probes rest as the daemon's now do | Yes. As before, it probes workers more often than the daemon does. |
| Paused nodes have their own process groups | Yes. Other tests can no longer wake them. |
| The short fault test's check of a spoilt plan skips the central solves | Yes. It asks only about *feasible*. |
| The privacy tests and the modelled areas know transits and offers | Yes. But the simulator's worker refuses every transit and makes no offer, so only real runs meet those under faults. |
| The trace of a small run has no round of settling; a central solve may take 60 s; renamings | Yes. |

## Planted bugs

`make planted` builds each of the first six into the daemon, and caught them all again at efa45fd, 5a286fb and 3f80413. The
last needs a real power cut, and was tried only with run 4 and at fba68d1.

| Bug | Story | Caught as |
|---|---|---|
| The store reads without a quorum. | `every-leader` | linearizable, monotonic, durable |
| A replica answers from its own state. | `every-leader` | linearizable, monotonic, durable |
| A replica rejoins without catching up. | `forgetful-majority` | linearizable, durable: version 6 fell back to 4 |
| A gateway with an undecided plan does not ask the coordinator. | `late-news` | linearizable |
| A new leader ignores the checkpoint. | the opening | resumes |
| The deadline is not checked. | `no-workers` | deadline |
| Nothing is synced to disk. | a power cut on all machines | linearizable, durable: three versions were lost |

Six more are for a day of operation, and each was caught as the promise that it breaks: missed slots are not
recorded; a slot plans from when it opens; a new gateway leader takes up the newest file; the archive drops
plans; a turned-away run is stored; a revocation leaves connections open.

The gateway that guesses was **missed** at first. It is wrong only between a decision and the news of
it, and a partition stops the run before that. `late-news` stretches the moment to 200 ms.

## The pause when a leader dies

`make bench-failover` at 87927fa, ten runs a row, on a four-core virtual machine that also ran the
clients of run 4. The target is under 3 s. The first row is how coarsely a client sees progress.

| Leader | Median | Worst |
|---|---|---|
| none dies | 0.33 s | 0.35 s |
| the coordinator's, killed | 1.73 s | 1.83 s |
| the coordinator's, frozen | 1.59 s | 1.72 s |
| a gateway's, killed | 1.08 s | 1.18 s |
| a gateway's, frozen | 1.38 s | 1.83 s |

On the overloaded machine, at 5b7dd87 with five runs a row, the worst was 2.81 s, for a frozen
gateway. That leaves little slack.

### A second reader of those changes to the tests

Commits 8bdde90, 70464a4, ea5451d and 930fec0 were reviewed by someone who had not written them, and were found as strict as before for the older kinds of run. Two gaps
in the new checks remain open. `mayHaveHeld` excuses lost progress in any run that allows a hold once any worker was hurt, even if nothing was held. And a missing
gap bound is accepted with any reason, where it should have to name the held area or the engine.
