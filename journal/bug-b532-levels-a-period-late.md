# B532: a report's levels were a period late

**Found by** an independent test of the fixes to model files and gaps. **State:** partly open.

**How it showed.** A battery that ended at 50 MWh was shown to end at 75.

**Cause.** Its model numbers levels by the periods' beginnings.

**Fix.** `levels` takes the closing levels that the plan carries. A final level that the model has only as a number is in no plan, and is shown as 0. No fix of that was tried: the last balance has one number for the level and the inflow, so any figure would rest on a guess of that inflow.

**Test.** `test_levels_that_are_numbered_by_beginnings_are_shown_at_the_ends`. `test_a_final_level_that_is_a_number_is_shown` is expected to fail.
