# W66: A kept plan went on running a unit that the area's model no longer had

**State:** fixed for MPS, LP and PyPSA files. An engine in another format has its own check, and [the guide](../../docs/solvers.md#intraday-runs) now says what that must do.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. An LP model lost a unit of 10 MW, and as much demand. The next version kept the old plan, in which that unit still ran.

**Cause.** A run first asks the area's check whether the published plan still holds. The checks of model files and PyPSA networks read only the series that today's file has, and those were still in balance.

**Fix.** Both checks now reject a series that is not zero in an open period for which the file has no such variable or component. The area then makes a new plan. Past periods and the series under `history/` are not affected.
Tieline cannot do the same for other formats, since only the engine knows which series its file has.

**Test.** `test_a_plan_does_not_stand_if_it_runs_a_unit_that_the_file_has_lost` failed first for both kinds of file.

**Cost.** Such a revision takes a new plan, where the old one was kept.

**A second reader** ran a local cluster with an LP model and a PyPSA network, whose units were removed within the day and at a roll. The open periods got a new plan, and the past stayed. Later runs agreed in one round again,
as did one after an idle unit had been removed, and one of a model that goes beyond the horizon. The area with the LP model could still be held. Nothing was found.
