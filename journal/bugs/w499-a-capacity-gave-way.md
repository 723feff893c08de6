# W499: a store's capacity gave way if a fixed variable stated it

**Found by** an independent test of the connectors.

**How it showed.** With `soc_t - size <= 0`, a battery of 100 MWh was committed at 490 in an intraday run.

**Cause.** A level's range counted such rows, and its neighbours' ranges did not. So every period looked like a final level.

**Fix.** One function gives all three ranges. A row that recurs with other periods' variables, as on a drawdown, never gives way.

**Test.** `test_a_limit_of_every_period_does_not_give_way`.
