# W363: the hours of `next-roll` that an area followed are forgotten (open)

**Found by** an independent test of [the fixes to frozen plans](frozen-plans.md).

**How it showed.** A cut-off area followed its tail past midnight. No roll committed, and the next run drew 200 MWh from an empty lake.

**Cause.** A run continues the plan that was followed only within the latest version's horizon.

**Fix.** None has been tried.

**Test.** `TestARunContinuesTheTailThatACutOffAreaHasFollowed` is expected to fail.
