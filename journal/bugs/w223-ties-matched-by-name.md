# W223: a tie with a new end showed another area's prices

**Found by** an independent review of the code, and confirmed on a cluster.

**How it showed.** An idle tie from a to b was corrected to run from a to c. The next intraday version gave c the price 77.75 as its own in
the kept periods. That was b's exact marginal cost, so it was a leak too. A reversed tie had its ends' prices swapped.

**Cause.** Prices, physical flows, shadow prices and the flows that a run may keep were matched across versions by name alone. Only a ramp's starting flow compared the ends.

**Fix.** `publish/align.go` has the one rule. Its readers take the later grid, where they took only a horizon, so none can be called without aligning.
A reversed tie has its past turned round, and one with another end has none.

A limit has no ends, and a flow-based row's weights change daily, so equal weights would be too strict. It keeps its past while it weighs on one of the same
ties, unless it has shrunk to one area's own ties, since that area would then be shown it.

**Tests.** `TestATiesPastFollowsItsEndsAndNotItsName` and `TestALimitKeepsItsShadowPricesOnlyOnItsOwnBorders`.
