# W206: a held area rewrote the kept periods

**Found by** an independent test of the core on real processes.

**How it showed.** A connected area planned the whole day again in private, and was then held in a run from period 12. Its store's energy was spent twice, and `check` excused that.

**Cause.** The gateway took the private plan whole, without comparing its past with the version's.

**Fix.** An area is held on a private plan only if that agrees with what it has followed, in every period that the run keeps or drops. While the area is in contact, it confirms such a plan again whenever the clock passes the first period in which it differs. `check` has lost its excuse: see [the design](../frozen-plans.md).

**Tests.** `TestAHeldAreaDoesNotRewriteThePast` and `TestAPrivatePlanThatNobodyHasFollowedIsConfirmedAgainAsTimePasses`.
