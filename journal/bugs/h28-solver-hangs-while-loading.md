# H28: a built-in solver that hung while it loaded was never replaced

**State:** fixed.

**How it showed.** It was found by reading. [H8](h8-dead-or-hung-solver.md)'s limits on loading applied only to an operator's engine, since our own solver may wait for another worker to compile. So a worker whose solver
hung in an import stayed alive and never asked for a job.

**The fix.** Our own solver is killed too once it has been idle for 60 s while it loads.

**The test.** `test_our_own_solver_is_killed_too_if_it_hangs_while_loading` fails without the fix.

**The cost.** A solver that waits over a minute for another's compilation may be started again, with a warning in the log.

**A second reader** read the fix and ran its test, and found no fault. A solver that is paused, or waits for a processor, does not count as idle.

**A third reader** made a real worker's two solvers hang in an import, with the interpreter's lock. Each was killed after 60 s, and the foreground's was replaced. The one for what-ifs was not, which is [H29](h29-what-if-repeats-an-error.md).
