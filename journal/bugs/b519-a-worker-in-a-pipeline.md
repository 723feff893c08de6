# B519: a worker in a pipeline gave what-ifs a full share of a busy processor

**State:** fixed.

**Found by** an independent test of the fix for [KH8](kh8-solvers-load-after-a-restart.md), which caused it.

**How it showed.** With `tieline worker ... | tee log`, a what-if got as much of a core as another worker's publishing run.

**Cause.** Any other process in the worker's session, even `tee`, kept the solvers in it. Their niceness then counted for nothing against other sessions.

**Fix.** Only another replica or worker does so, as its command line shows.

**Limit.** If two scripts each start several nodes on one saturated machine, each script's nodes get an equal share, whatever they are solving.

**Test.** `test_a_solver_does_not_leave_a_session_that_has_other_nodes`, whose case with `tee` fails without the fix.
