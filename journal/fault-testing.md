# Fault testing from outside

The simulator drives the protocols, but not etcd, the disks, the connections or the workers. So a
second check runs real processes. It was written from the brief, the documents and the API alone, so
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

All have three areas, with two workers each. The machine had 32 cores and a load average of 35 to 145
from other work. Every version and what-if of the numbered runs also passed a second validator,
written separately.

| Run | Commit | Seed | Time | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| trial | c1313f8 | 1 | 3 min | 48 | 47 | 23,376 | All kept, but see finding 1. |
| trial, `bad-blackout` only | 5814f9c | 3 | 3 min | 100 | 99 | 23,228 | *resumes* broken 4 times: finding 2. |
| 1 | 3009a1f | 2 | 13 min | 509 | 308 | 99,958 | *resumes* broken 16 times: finding 2. |
| 2 | 5b7dd87 | 2 | 12 min | 515 | 339 | 94,326 | *no quorum, no word* broken once: finding 3. |
| 3 | 87927fa | 2 | 14 min | 515 | 288 | 104,346 | *resumes* broken twice: finding 4. All kept under the new rule. |
| 4, separate machines | 87927fa | 5 | 7 min | 16 | 149 | 53,921 | *resumes* broken once: finding 4. All kept under the new rule. |

Run 4 had six virtual machines of two cores, each with one replica of two groups and a worker, and a
seventh for the clients. Its power cuts dropped unsynced writes: four took a minority of every group,
and six took every machine, one of them 6 s after the restart from the last. It had five partitions
(two one-way, one along the border, one into three). One machine was destroyed and replaced by an
empty one, whose two replicas caught up within half a second of starting. Its clients used the API
only, not the command line.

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
   workers' logs confirmed in all three cases. The rule that no run returns to pricing now holds only
   before the first version, so every fault run opens by killing all leaders just then. A warm run
   may return once. For warm runs that is weaker: one restart that kept counting rounds would pass.
   Rounds still may never fall.

## Planted bugs

`make planted` builds each of the first six into the daemon. The last needs a real power cut.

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
