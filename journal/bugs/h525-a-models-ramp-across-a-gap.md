# H525: a model file's ramp reached across a gap

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** After 8 h without a plan, no agreement existed.

**Cause.** The last output was held through any gap shorter than a day.

**Fix.** For model files, the fix of [W476](w476-gap-starts-a-cold-unit.md) is undone.

**Test.** `test_no_ramp_of_one_hour_reaches_across_a_short_gap`.
