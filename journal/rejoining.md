# Rejoining with an empty, damaged or old disk

## The problem

Raft assumes that a member remembers what it acknowledged and whom it voted for.
Earlier trials on etcd 3.5.1 lost an acknowledged write when one disk was swapped
for an older copy. `TestBareEtcdLosesAnAcknowledgedWrite` shows that 3.7.4 does
too: no error, and a linearizable read gives version 1 after version 2 was
acknowledged. Nothing on a disk can reveal that it is old. A boot counter misses a
copy taken during the latest boot.

## Options

| Option | For | Against |
|---|---|---|
| Remove the member and add it again as a learner, as etcd advises | Plain raft; the old votes die with the old ID | Needs a working majority, so a cold start needs a second mechanism. Since no disk can be shown to be current, every restart would change the membership, after etcd's 5 s health wait, and a crash halfway leaves a group of two for the cold rule to reason about |
| Run etcd at once and drop its votes until it has caught up | The least copying | Embedded etcd has no hook for it, and panics when a leader remembers more of the member's log than the member has |
| A high-water mark kept outside `data_dir` | Restarts would never wait | A second sync for each write, and it only moves the assumption: a machine's snapshot rolls back both |
| **Keep the ID; recover the disk from the peers before etcd starts** | One path for every start, so it is exercised all the time. The membership never changes. The rule is a pure function | We write etcd's files, through its own `wal` and `schema` packages. Some restarts wait |

We built only the last. It is the recovery protocol of Viewstamped Replication
(Liskov and Cowling 2012), which assumes that a restarted member remembers
nothing, plus a rule for cold starts, which that protocol does not survive.

## The rule (`internal/platform/replica/rejoin`)

A starting member must recover every promise of its earlier lives. Either of two
things is enough.

**A leader commits a new entry without it.** The member copies that leader's state.
Whatever it acknowledged before is earlier in that log, or can never commit. If it
voted for some candidate in a later term, that candidate's log lacks the new entry,
so the majority that has it will refuse their votes. A linearizable read would not
do: it proves leadership, but leaves such a candidacy alive.

**Every other member answers, twice, in the same life.** The member takes the latest
log and the highest term. A committed write is on a majority, bad disks are a
minority, and so one good disk has it.

Either way it starts with its vote in that term already spent, on itself.

A majority of answers is not enough. In a group of three, let A be restarting, B
answer and C be silent. A and C may have committed a write that A has since lost,
and nothing that A or B can see differs from the case in which they did not. So A
waits, although its disk is almost always fine. That costs availability only while
two of three are already out of action. `tielined override` lets a person supply
the missing knowledge. After [an orderly stop](orderly-restart.md), B can now supply it,
and after [a crash of the process alone](bugs/b19-dead-and-crashed.md), B and A's machine can.

## Checking it

A seeded simulation runs `Decide` in front of etcd's raft library, in groups of three
and five, with lost, delayed and reordered messages, crashes and swapped disks. The
tests run 2,000 schedules. We ran 500,000 (`-schedules`): 10.1 million commits, 3.4
million elections and 5.9 million bad disks, with no committed entry replaced, no
term with two leaders, and every member back once the faults stopped.

Each step of the rule has to earn its place by being left out:

| Shortcut | First caught |
|---|---|
| Trust one's own disk | seed 0 |
| Ask only a majority | seed 18 |
| Believe a leader that has not just committed | seed 38 |
| Keep the term of one's own log | seed 135 |
| Vote again in the same term | seed 340 |
| Survey once | not in 30,000 schedules; a scripted story shows the loss |

The first simulator missed the repeated vote in 30,000 schedules. It found it once
more of its steps made progress, and disks were also rolled back just after they
recorded a promise.

The simulation does not cover files or sockets. For those, real processes are killed,
paused, wiped, rolled back and killed again while rejoining, under writes and reads
(`TestNoAcknowledgedWriteIsLostUnderFaults`).
A long run (`-faults 250 -fault-seed 2`, on groups of three and of five) had 500 faults,
1,342 rejoins and 27,547 acknowledged writes, and no read missed one.

## Copy the log only, or the database too?

The first version kept the member's own database when the source's log continued
it (last in 4213fa6; removed in 9fc7c24). Median of five restarts of a killed
follower, to its first answer, on loopback and a machine with more runnable
processes than cores:

| Store | Log only | Log and database |
|---|---|---|
| 1 MB | 0.29 s | 0.19 s |
| 100 MB | 1.4 s | 2.3 s |
| 1,000 MB | 4.2 s | 7.0 s |

The guess behind it was that a database which passes bbolt's own check is a true
past state. It is not. We copied a database in use 150 times, pausing for 0.1 to
0.4 s in the middle as a slow copy would. 37 copies were refused, but **about 27
passed every check while holding other records than their applied index implied**:
bbolt reuses a page for a later version of much the same page. A member that kept
one would disagree with its group for ever. So another member's log now always comes
with its database. The price grows with the store: by arithmetic, 8 s a gigabyte at
1 Gbit/s.

What remains: a member keeps its own database when its log is the latest and there
is no leader. A manifest now guards that case: see [the review](review.md).

## Damage

- etcd has checksums on its log but none in its database, so each value carries its own.
- We first checked the database in the daemon's own process, behind `recover`. Random
  damage sent bbolt round a cycle of pages until memory ran out, and its checker runs
  in goroutines whose panics cannot be caught. The check now runs in a child process.
- Of 2,000 randomly damaged databases, 1,537 were refused, 462 passed with every record
  intact, and **one passed with records missing**. The manifest of
  [the review](review.md) closed that gap.
- A leader whose database is damaged where nothing reads it sends copies that are
  refused, so another member cannot rejoin until that leader restarts. It now
  [gives way and repairs itself](damage.md).
- The new state replaces the old by a rename that a crash rolls forward. Clearing the
  folder first would let one power cut blank a majority of good disks.

## Restoring

A restore must beat every old disk, even those with later entries, and must never be
mistaken for one. It starts a **generation**: the raft term leaps to the time in
milliseconds, which also becomes etcd's cluster ID, and the first entry in that term
writes the mark that tells the service to reconcile. The ordinary rule then spreads
it from one member. We considered restoring on each member, as `etcdutl` does; but the
same backup restored twice would then be one generation, and a leftover disk from the
first time, its mark long cleared, could win the second.

## A lock that outlived its file

One run of the tests, on a machine with three times as much work as cores, died with etcd's "file already
locked" as a replica opened the log that it had just written and closed. Another replica in the same
process was starting its database check, and a forked child shares every open file's lock until it has
exec'd. A test that writes logs while children are being started failed 3 times in 3; it passes now
that no fork can begin while a log is being written.
