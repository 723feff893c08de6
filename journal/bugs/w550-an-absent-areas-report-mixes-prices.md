# W550: an absent area's report mixed two sets of prices

**Found by** an independent test of the exports and the page, on a real cluster.

**How it showed.** An area lost a unit while it was cut off, and planned again. Its statement for the missed version had 100 MWh between prices of 20 and 50, and an income of 1,000.
Its neighbour's had 3,000. Its gain was -12,000 by `report`, and +12,000 on its page.

**Cause.** [B397's fix](b397-frozen-areas-without-prices.md) wrote the new plan's prices over the area's own end of each tie. Some figures were taken from there, and others from the schedule.

**Fix.** A tie's end prices are always the published ones, and every sum of money rests on them, since only those are known at both ends. The plan's own are kept apart, as `Border.marginal_per_mwh`.
They serve only to explain the dispatch, and `explain` notes where they differ.

**Test.** `test_money_rests_on_the_published_prices_after_an_absent_area_has_planned_again`.

**Cost.** An absent area has no published price in the tail. So its page now shows no income there if power flows, like its report.
