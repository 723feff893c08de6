# W12: an outage that was recorded by period before version 1 got no date

**State:** fixed.

**How it showed.** The unit ran through its outage, either in version 1 or after a roll.

**Cause.** The command took the periods' times from the latest version, and stored bare numbers if there was none.

**Fix.** Until there is a version, it takes them from the grid at the coordinator.

**Test.** `test_outages_last_through_loads_scenarios_and_rolls` now checks the date of its first outage.

**Cost.** Before version 1, an outage that names a period needs the coordinator and a loaded grid. One that is given by
time, or that has neither a beginning nor an end, does not.
