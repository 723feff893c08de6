# KH7: on busy cores, replies are late and slots are missed

**State:** open in part. The late replies and missed slots that were traced are fixed. A cut-off area's new plans still have a what-if's priority.

**Found by** [the fault runs](../final-proof.md) and [the checks of the promises](../promise-checks.md).

**How it showed.** Replies took over 5 s, slots were missed, and what-ifs starved behind publishing runs until they were refused.
A cut-off area [took about 36 s to plan again](../checks-that-see.md).

## Late replies and missed slots

Four runs on three cores broke *prompt* or *once a slot*, and each was traced.

**Solvers starved the replicas**, in `faults-archive`, `faults-copies` and `faults-events`. That is [KH8](kh8-solvers-load-after-a-restart.md). Each failed while its solvers were loading, when the median read took over 1.5 s.

**The harness's network replayed abandoned connections**, in `faults-absent`. An area had been cut off for 336 s, and every group stalled for 3 s from the instant at which the cut was lifted.
Each of about 2,200 reads at that gateway had dialled the coordinator's three replicas, and given up. The proxy held all those connections, and then opened them at once, each with a TLS hello to answer.
In a second run the harness's open files grew from 466 to over 9,000 during such a cut. TCP never opens a connection whose caller has gone, and now the proxy does not either.
No request is lost to the check by that, since none is sent before the handshake. `TestOnlyACallerThatStillWaitsIsConnectedAfterACut` shows it.

**Three cores are also too few for a day.** In ten seconds of `faults-day`, the replicas used 1.0 core, the workers 0.2, the harness 0.65 and the solvers 0.6. The harness's guests also run commands.
Many slots of 4 s are then refused for their deadline, which breaks no promise.

## What is left

An area's new plans share the what-ifs' lane, which gets a fifteenth of a processor that another solver wants. The other lane has two places for them, and neither was built:

| Place | Why not |
|---|---|
| Behind the publishing runs | A gateway that is cut off never hears that its runs have ended, and they would keep every seat. |
| Ahead of them | A run would wait for a whole solver call when the area returns, even on an idle machine. |

**Test.** `TestAnAreasOwnPlanHasFullPriorityWhileNoRunIsOpen` is expected to fail.
