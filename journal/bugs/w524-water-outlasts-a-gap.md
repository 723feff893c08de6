# W524: water that was released before a gap arrived after it

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** With a delay of 2 h and a gap of 8 h, the lower plant ran on water that had passed it.

**Cause.** The last planned periods counted as those just before the new day.

**Fix.** For model files, the fix of [W476](w476-gap-starts-a-cold-unit.md) is undone.

**Test.** `test_water_that_passed_in_a_gap_does_not_arrive_after_it`.
