# H560: a revision that an area's program cannot plan stopped all runs

**Found by** an independent test of the forecasts and pages. **State:** fixed.

**How it showed.** At an area that Egret plans, a forecast with `available_mw` was accepted. Every run was then refused, with the field's name, while `status` said that the cluster could take a run.

**Cause.** Only a worker's configuration names the program, so only a run applied its limits. `revise` and `status` checked the file as if for the built-in solver.

**Fix.** A worker's probes, which go to every replica, say whether it has a program. `GetArea` passes that on as `for_program`. `revise`, `status` and the worker then apply one rule, in `study/for_program.py`. Nothing is stored, so the rule ends within two seconds of the last such worker's stop, and no restore can bring back an old answer.

**Limits.** `revise` cannot know while no worker is connected, and `load` and `LoadArea` do not check. `status` then names the field. The pages do not. `revise` and `status` judge the whole file, whereas a run judges its horizon, so they also reject load shares that vary only outside it.

**Test.** `test_a_derating_that_a_program_cannot_plan_is_noticed_before_a_run` failed before.

**Cost.** `status` reads such an area's file a second time. That was not timed.
