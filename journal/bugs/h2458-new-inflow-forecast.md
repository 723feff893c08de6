# H2458: a new inflow forecast stopped a model with opening levels

**Found by** an independent test of the clients and connectors.

**How it showed.** With `"at": "beginning"` and less inflow for the whole day, every intraday run was refused.

**Cause.** The first open period's level counted as open, so the last past balance still bound, with the new inflow.

**Fix.** Such a store is turned into the ordinary form on reading. See [the ordinary form](../ordinary-form.md).

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`.
