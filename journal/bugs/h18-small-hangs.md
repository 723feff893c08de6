# H18: four hangs and crashes that were found by reading

**State:** fixed.

| What could happen | Fix | Test, which fails without it |
|---|---|---|
| A kill during a snapshot's install, its check or a defragmentation left whole copies of the database. Only a successful rejoin deleted them, and that needs their space. | Opening the data directory deletes them. It keeps the one snapshot that the log continues. | `TestTheCopiesThatAKilledMemberWasMakingAreDropped` |
| A replica that met a full disk while it was stopping started again in place, and the SIGTERM was forgotten. | It exits with status 1. | `TestAReplicaThatFailsWhileItStopsDoesNotStartAgain` |
| A task with NaN weights reached the solvers. | A task with a NaN, or with terms that are infinite or not convex, fails at once. The text that the area's operator sees names the field and the coordinator. | `test_terms_that_no_solver_could_finish_are_not_tried` |
| A panic while answering a page ended the process, because its batch has a goroutine of its own. | That call fails, as it would under `net/http`. | `TestAHandlerThatPanicsFailsOnlyItsOwnCall` |

The spin itself was not seen: on the test's small area, the built-in solver answered a NaN weight as if it had solved the task. None of the fixes has a cost.

**A second reader** gave the built-in solver 84 tasks with infinite, huge or tiny numbers, on the test's small area. Each was answered or failed within 15 s.

**A third reader** put a NaN in each of a task's 47 numeric fields, and each was caught. Eight replicas that could write no file ended within half a second of a SIGTERM, and opening a directory dropped half-made copies
but kept the snapshot that the log continues. The guard against a panic was only read: the control room's only other goroutine calls a peer and runs no handler.
