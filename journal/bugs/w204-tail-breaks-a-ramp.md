# W204: a roll with an absent area broke a tie's ramp limit

**Found by** an independent test of the core on real processes.

**How it showed.** A tie narrowed from the first period of the tail. The roll moved it by 90 MW, against a ramp limit of 20.

**Cause.** The tail was clamped into the limits whatever the step. The check of frozen flows then took any such step for a trip, in any period. No check covered a whole version's ramps.

**Fix.** `frozen.CheckTie` allows a trip only in the first open period, and only if the limits exclude the period before. A tail that fails it is not offered, and the vote says why. `frozen.CheckFlows` checks every proposal. The roll is refused, since the flows that would have to ramp down earlier are frozen.

**Tests.** `TestAVoteHasNoTailThatBreaksARampLimit`, `TestATailMustKeepARampLimitThatIsLoweredDuringAnAbsence`, `TestFlowsThatBreakARampLimitAreNeverProposed` and `TestOnlyATieThatHasTrippedMayPassItsRampLimit`.
