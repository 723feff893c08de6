# W209: a held area got the end prices of another plan

**Found by** an independent review of the code, and confirmed on a cluster.

**How it showed.** After a trip, an area was held on a plan whose only unit cost 90, with the end price 20.

**Cause.** Frozen ends always kept their prices.

**Fix.** The gateway says whether its plan is new, and the prices of the open periods are then unknown. So are an absent area's, since nobody can ask it. That costs the congestion income of its ties for those periods, even if it has not planned again.

**Tests.** `TestAnEndKeepsItsPricesOnlyIfItIsKnownToKeepItsPlan`.
