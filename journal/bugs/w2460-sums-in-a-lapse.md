# W2460: levels that are sums gained water in a lapse

**Found by** an independent test of the clients and connectors.

**How it showed.** A lake sold 480 MWh where it had 240.

**Cause.** `lone_balances` passed over any row with another variable of the level's series, as `lake_0` is. So the sums were not restarted after the lapse.

**Fix.** The opening does not count as another level. The sums now go on from the last published level in every intraday run, and not only after a gap: the check showed that a new forecast for past periods had changed such a lake's level too.

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`, with balances that are `sums`.
