# H209: a PyPSA unit that is not committable could not return

**Found by** an independent test of the connectors.

**How it showed.** A unit with a minimum of 0.5 and a ramp of 0.2 was repaired. Every later run was told that no agreement exists.

**Cause.** Its ramp was lifted only after an outage within the open periods. `--over` erases the outage altogether.

**Fix.** A return is recognised by the published output of zero. The first step may be as large as the unit's minimum and set
points need, and no larger: it used to be unlimited. A committable unit's set points lapse until it can reach them.

**Test.** `test_a_unit_that_is_not_committable_returns_at_its_minimum` and `test_set_points_lapse_while_a_unit_returns`.
