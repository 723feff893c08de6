# H528: a roll was refused if the new model said that a unit had tripped

**Found by** an independent test of the fixes to model files and gaps. **State:** partly open.

**How it showed.** With `coal_init = 0` and `coal_t <= 0`, no agreement existed.

**Cause.** Since [W492](w492-a-named-output-is-not-carried.md)'s fix the published 300 MW replace the stated 0, and no ramp leads down from there.

**Fix.** If a model opens an output at 0 and its maximum is 0 in every period, the stated value counts in its ramps and shut-down limits. To ask that of the first period alone caused [W545](w545-off-each-morning-is-no-trip.md), so a shorter trip is refused until the model leaves out its first ramp. Earlier starts are still carried, so a trip within a minimum up time is refused until the model leaves those rows out. Not to carry them would break minimum times silently.

**Test.** `test_no_ramp_leads_down_to_a_unit_that_has_tripped`. `test_a_trip_ends_a_minimum_up_time` and `test_no_ramp_leads_down_to_a_unit_that_has_tripped_for_some_hours` are expected to fail.
