# W2412: a held plan was published across a measurement

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** Coal was measured off since 08:00, and a run from 10:00 counted that. A held run from 09:00 had it at
300 MW.

**Cause.** Only the latest plan was asked whether the period fits, and it notes nothing before its own first period.

**Fix.** `versionsPlan` also asks the plan that confirmed the period. The plans between them open later, and were made
on the same files, so the latest has counted all that they have.

**Test.** `TestAHoldAsksThePlanThatConfirmedItsFirstPeriod`.
