# B212: a limit that was removed lost its past shadow prices

**Found by** an independent test of kept periods.

**How it showed.** A limit had a price of 80 in version 1. A scenario removed it from period 2, and versions 2 and 3 had no price for periods 0 and 1.

**Cause.** A version recorded only the limits of its own run.

**Fix.** A version's kept periods record [the limits under which they were planned](w421-a-new-limit-in-kept-periods.md). One that was removed stays while it has a price in a kept period. It is infinite in the open periods, with a price of zero.

**Test.** `TestALimitThatIsRemovedKeepsItsPastShadowPrices`, which skipped itself before.
