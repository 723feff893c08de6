# B532: a report's levels were a period late

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed but for the limit below.

**How it showed.** A battery that ended at 50 MWh was shown to end at 75.

**Cause.** Its model numbers levels by the periods' beginnings.

**Fix.** `levels` takes the closing levels that the plan carries.

A final level that the model has only as a number is in no plan, and was shown as 0, however the levels were numbered. The last balance has one number for that level and the inflow. If the earlier periods share an inflow, the report takes that for the last too, as a roll does. Otherwise it shows NaN, since any figure would be a guess. Plans are unchanged, so stored ones gain too.

**Limit.** Only the horizon's last period is corrected. If an earlier model ended within the kept periods, its last level is still the plan's 0. `test_such_a_level_is_shown_where_a_day_has_ended_within_the_kept_periods` is expected to fail.

**Test.** `test_levels_that_are_numbered_by_beginnings_are_shown_at_the_ends`. `test_a_final_level_that_is_a_number_is_shown` and the two tests after it failed before the second fix. `levels` now opens the model, which was not timed.
