# W41: near a step in an area's costs, the neighbouring step's price is published

**State:** open.

**How it showed.** In a ring of three areas with six linear units each, published prices were compared with the true marginal costs at the published flows, give or take 1 MW.
In 5 of 70 rehearsed first runs one was 16 to 28% outside that range. On a cluster, 12.4 was published for 17.8. Each was right for an output at most 12 MW away.

**Cause.** An area that has reached a step stays there while its price moves on to the next. The few MW by which it misses its target cost less than the stopping test allows,
so pricing ends on the way. The later stages move the flows, and not the prices. The schedule and its gap bound are right.

**Attempts.** The stopping test was held back, while rounds are cheap, until each area's net export was near its target.

| Nearness | Runs of 70 with a price over 15% off | Mean rounds |
|---|---|---|
| No condition | 5 | 16.4 |
| 0.5 MW, or 0.25% of the ties' capacity | 2 | 19.1 |
| 0.25 MW, or 0.1% | 3 | 20.1 |

With either, every price was right for an output within 5 MW, but the worst was still 26% off. The stricter rule did no better than the other. Since it adds rounds
and does not remove the bug, it was not kept. A fix may have to take the prices from a relaxed solve at the final flows, which costs every area another call.

**Test.** `test_a_price_near_a_step_is_the_marginal_cost` is expected to fail.
