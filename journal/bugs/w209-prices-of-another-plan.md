# W209: a held area got the end prices of another plan

**Found by** an independent review of the code, and confirmed on a cluster.

**How it showed.** After a trip, an area was held on a plan whose only unit cost 90, with the end price 20.

**Cause.** Frozen ends always kept their prices.

**Fix.** The gateway says whether its plan is new, and gives that plan's own prices. At first they were only made unknown, which was [B397](b397-frozen-areas-without-prices.md).

**Tests.** `TestAFrozenEndHasThePricesThatItLastStated`.
