# W530: `report` counted kept periods for two totals

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** `Min fuel + wear` was reported at 319,200 instead of 79,800.

**Cause.** Sums of free variables passed for slacks.

**Fix.** The fix of [W423](w423-a-total-beside-other-terms.md) is undone.

**Test.** `test_two_totals_of_free_costs_count_only_the_planned_periods`.
