# W364: a new plan from just before a cut was served, but not continued

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** In a study without times, 200 MWh of a store were spent twice.

**Cause.** A plan that was made in contact counted as followed only once the clock had reached its first difference. Without a clock that never came.

**Fix.** If no clock says when the plans differ, the new one counts as soon as the area is cut off. The price is that in such a study 5 s without
the coordinator are enough for the next version to state `followed`.

**Test.** `TestARunContinuesAPrivatePlanFromJustBeforeTheCut`. Its earlier form had times, and a first difference 22 hours ahead, which nobody can have followed. It now has none, like the report.
