# KW9: an engine without duals can state a price that is 2 to 4% off

**Found by** the authors of [the end prices](../end-prices.md), who recorded it as a limit. **It is still open for large bids.**

**How it showed.** In six random studies of one tie and 48 periods between slow engines, 240 of 576 prices were over 1% off, the worst by 3.3%.

**Cause.** Such an engine shows its price by the rung at which its export stops, and the rungs were 4 to 8% apart. A quick engine is called again with finer ones, but a slow one is not.

**Fix.** Small bids get up to four times the rungs. In those six studies the worst price is now 0.5% off. Each tie's rungs also lie between those of the others, at no cost, so an area with one bus and four ties is read as finely at any size.

**What failed.** A ladder of 785 rungs for every bid read each price to 0.9%. But with five ties and 192 periods the test engine no longer found a plan within its time limit, and a run that had committed was refused. To publish every coarse price as unknown would leave those areas without a settlement. So with a network or few ties, and over 53 ties times periods, a slow engine's price can still be up to 4% off.

**Test.** `test_a_slow_engine_without_prices_shows_them_in_the_call_that_makes_its_plan`, which was an expected failure at 1%. `test_a_slow_engine_without_duals_shows_its_price_over_a_long_horizon` is expected to fail with one tie.

**Cost.** A small bid has up to 50,000 rungs in all, where a large one already had 240,000.
