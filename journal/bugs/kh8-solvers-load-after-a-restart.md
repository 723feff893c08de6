# KH8: workers that load their solvers delay reads

**State:** fixed.

**Found by** [a check of the promises](../promise-checks.md).

**How it showed.** For 13 to 20 s after a full restart, reads took over 5 s. A refusal came 2.2 s late.

**Cause.** Linux's autogroups share the processors among sessions, and niceness counts only within one. So each solver took a session of its own, and [lowered that](../local-cluster.md#lower-priority-for-solvers)
to a weight of 335. That is right where every replica has a session too, as under `tieline up`. But nodes that one script starts, as the fault harness does, have a weight of 1,024 between them.
Eighteen solvers that were loading had 6,030, which left twelve replicas and their clients a seventh of the machine. Lowering the solvers' priority had raised it.

**Fix.** A solver stays in its worker's session if that has [another node](b519-a-worker-in-a-pipeline.md).

**Trials.** Each was one run on three cores, with the harness unchanged.

| Target | Build | Median read in the first 10 s | Promises | Slots committed, refused | Versions |
|---|---|---|---|---|---|
| `faults-archive` | Before | 1.63 s | **Broke** *prompt* | 46, 8 | 54 in 226 s |
| | After | 0.17 s | All kept | 45, 16 | 52 in 255 s |
| `faults-copies` | Before | 2.70 s | **Broke** *prompt* and *once a slot* | 17, 64 | 34 in 355 s |
| | After | 0.15 s | All kept | 18, 112 | 31 in 539 s |

**Cost.** On a saturated machine, the replicas' gain is the solvers' loss, as the last two columns show. The harness's readers ask again as soon as they are answered, which adds to that.
On two cores, a day's first 65 s had no version instead of six. Such nodes also have only one share against other sessions' programs.
After the fix, `faults-loops` broke *available* with its 18 workers on three cores. It was not run there before the fix, so this cost may be why.

**Test.** `test_a_solver_does_not_leave_a_session_that_has_other_nodes`.
