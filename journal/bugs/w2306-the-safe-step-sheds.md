# W2306: the safe step shed load while a store kept its water

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** Beside an engine at 4 s a call, an update with a deadline of 90 s shed 127 MWh where 53 suffice.

**Cause.** The step with dear shedding was ended at its first, poor agreement, and was published when the others ran out of time.

**Fix.** That step is deleted: see [Load before levels](../load-before-levels.md). Rehearsed, the case sheds 53 MWh after 81 s. With less time it is refused.

**Test.** `TestNothingIsPublishedUntilTheLastStepHasAgreed`.
