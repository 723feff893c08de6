# W417: a new plan for the tail alone was never followed

**Found by** an independent test of the core on real processes.

**How it showed.** An area followed a new `next-roll` from just before its cut. The next revision began again from the vote's own tail, and spent a store twice.

**Cause.** Only the horizon was searched for a plan's first difference, and a plan without one never counted.

**Fix.** The tail is searched too, and a plan in force counts as soon as the area is cut off: see [the rule for what is followed](../frozen-plans.md#what-is-followed).

**Test.** `TestANewPlanForTheTailAloneIsFollowed`.
