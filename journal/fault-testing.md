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

## Planted bugs

`make planted` builds each of the first six into the daemon, and caught them all again at efa45fd. The
last needs a real power cut, and was tried only with run 4.

| Bug | Story | Caught as |
|---|---|---|
| The store reads without a quorum. | `every-leader` | linearizable, monotonic, durable |
| A replica answers from its own state. | `every-leader` | linearizable, monotonic, durable |
| A replica rejoins without catching up. | `forgetful-majority` | linearizable, durable: version 6 fell back to 4 |
| A gateway with an undecided plan does not ask the coordinator. | `late-news` | linearizable |
| A new leader ignores the checkpoint. | the opening | resumes |
| The deadline is not checked. | `no-workers` | deadline |
| Nothing is synced to disk. | a power cut on all machines | linearizable, durable: three versions were lost |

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
