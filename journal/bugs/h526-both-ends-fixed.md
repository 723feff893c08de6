# H526: a store whose first and final levels are numbers could not roll

**Found by** an independent test of the fixes to model files and gaps. **State:** partly open.

**How it showed.** A Pyomo battery with both ends fixed at 50 MWh was said to leave 75.

**Cause.** The last period's opening passed for what was left.

**Fix.** The last part of [W500](w500-a-fixed-first-level.md)'s fix mends it where all inflows are alike. Otherwise one number holds both the final level and an inflow, so the roll is refused, and the error asks for a variable. To let it pass could refill a lake.

**Test.** `test_a_final_level_that_is_a_number_is_known_if_all_inflows_are_alike`. `test_a_lake_with_both_ends_fixed_rolls_whatever_its_inflows` is expected to fail.
