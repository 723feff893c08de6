# B3: `status` passed an area that had loaded nothing

**State:** fixed.

**How it showed.** A new area's `status` exited 0, and every run with that area was refused.

**Cause.** A gateway's status did not say whether it had a file and accepted ties.

**Fix.** It does, and `tieline status` counts either lack as an obstacle for every area whose keys it has.

**Test.** `test_status_fails_for_an_area_that_has_loaded_nothing` in `tests/cluster/test_loading.py`.

**Cost.** Two new fields, and two more reads for each status. A dispatcher is not told, since nothing new leaves the
area.

**Another reader** found that a dispatcher's `status` said "The cluster can take a run" before any grid had been loaded. That is now an obstacle too, at the cost of
one more read (`test_status_fails_while_the_coordinator_has_no_grid`, which failed first).

**A further reader** reran the first case, and saw `status` name a gateway with a new store that had a revised file and had accepted only a scenario's ties. The check for a grid was only read, and its test run again.
