# S2504: An equivalent was made and sent after its consent had been withdrawn

**State:** fixed.

**Found by** an independent test of meshed grids.

**How it showed.** An area withdrew `share_equivalent` while a run waited for its neighbour. The run committed, and the
neighbour read the equivalent.

**Cause.** The consent was stated once, in the survey.

**Fix.** Once all have answered the survey, those whose consent an equivalent needs are asked again. Later, the gateway
sets `withdraws_equivalent` on every answer, and the leader begins the negotiation again before it gives another order.
The new survey refuses the run only if an equivalent is needed, and otherwise keeps the area's weights out of descents.
Declining the run outright was simpler, but would stop runs that need no equivalent.

**Test.** `TestAConsentIsAskedForAgainOnceAllHaveAnswered`, `TestARunBeginsAgainOnceWhenAnAreaWithdrawsItsEquivalent`,
and a case of `TestAYoungRunLosesTheConsentThatWasWithdrawn`.

**Cost.** One more round without a solver in a run that makes an equivalent, and one bit on the border.
