# H560: a revision that an area's program cannot plan stops all runs

**Found by** an independent test of the forecasts and pages. **State:** open. No fix was tried.

**How it showed.** At an area that Egret plans, a forecast with `available_mw` was accepted. Every run was then refused, with the field's name, while `status` said that the cluster could take a run.

**Cause.** Only a worker's configuration names the program, so only `PglibView` in a run applies its limits. `revise`, `status` and the pages check the file as if for the built-in solver.

**What a fix needs.** Workers must tell their gateway that they have a program, and the gateway must tell its clients. Until then, revise the file again without the field.

**Test.** `test_a_derating_that_a_program_cannot_plan_is_noticed_before_a_run` is expected to fail.
