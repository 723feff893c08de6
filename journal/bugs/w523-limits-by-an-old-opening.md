# W523: limits used the first day's `lake_init`

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed, by a refusal.

**How it showed.** A lake that might fall by 500 MWh fell by 2,200.

**Cause.** Any opening with other rows passed for a capacity.

**Fix.** It does so only if it is the series' ceiling in recurring rows. Otherwise a roll that would change it is refused, which is [H536](h536-an-opening-needs-a-number.md).

**Test.** `test_a_drawdown_is_not_counted_from_the_first_days_opening`.
