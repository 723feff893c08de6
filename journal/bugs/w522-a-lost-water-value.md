# W522: a model longer than the horizon lost its water value

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** A lake worth 100 a MWh was drained to save gas at 40.

**Cause.** The cost of `lake_end` was moved to the last level, and periods beyond the horizon cost nothing.

**Fix.** The fix of [W423](w423-a-total-beside-other-terms.md) is undone.

**Test.** `test_a_model_that_is_longer_than_the_horizon_keeps_its_water_value`.
