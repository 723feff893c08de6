# W2461: after a lapse, a day closed at the wrong level

**Found by** an independent test of the clients and connectors.

**How it showed.** A store with `"at": "beginning"` that had to end as it began ended at 200 MWh and not 300.

**Cause.** Its opening had a period, so it was taken from the kept plan. In a lapse that only holds the series' last value, which is no closing level.

**Fix.** Such a store is turned into the ordinary form on reading. See [the ordinary form](../ordinary-form.md).

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`.
