# W12: an outage that was recorded by period before version 1 got no date

**State:** fixed.

**How it showed.** The unit ran through its outage, either in version 1 or after a roll.

**Cause.** The command took the periods' times from the latest version, and stored bare numbers if there was none.

**Fix.** Until there is a version, it takes them from the grid at the coordinator.

**Test.** `test_outages_last_through_loads_scenarios_and_rolls` now checks the date of its first outage.

**Cost.** Before version 1, an outage that names a period needs the coordinator and a loaded grid. One that is given by
time, or that has neither a beginning nor an end, does not.

**A second reader** found that before version 1 a study without times took a unit's outage by date, after which every run
was refused until it was ended. The command now asks the coordinator for the grid, and exits 2
(`test_a_study_without_times_takes_no_dated_outage_before_version_1`). It asks only if the area's file has no `start`. An outage
by time must not depend on the coordinator, so without an answer in 5 s, or without a grid, it is still recorded.

**A third reader** followed such an outage further. It breaks no promise: a gateway that is cut off cannot know that the study has no times, and no
version ignores the outage, because each run is refused with status 2 and the unit's name until it is ended. But after version 1 one that lay ahead and had an end could
not be ended, since `--over` asked for its `--from` and then rejected the date. `--over --from` now takes it
(`test_a_dated_outage_that_a_study_without_times_has_taken_can_be_ended`, which fails without the change).
