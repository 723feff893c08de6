# W364: a new plan from just before a cut is served, but not continued (open)

**Found by** an independent test of [the fixes to frozen plans](frozen-plans.md).

**How it showed.** In a study without times, 200 MWh of a store were spent twice.

**Cause.** `schedule --in-force` serves that plan, but the next run does not count it as followed.

**Fix.** None has been tried.

**Test.** `TestARunContinuesAPrivatePlanFromJustBeforeTheCut` is expected to fail.
