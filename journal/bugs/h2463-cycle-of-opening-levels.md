# H2463: a cycle of opening levels did not give way

**Found by** an independent test of the clients and connectors.

**How it showed.** When inflow failed, the intraday run was refused.

**Cause.** One variable was both the opening, which the past had fixed, and the last level.

**Fix.** The cycle's end gets a variable of its own on reading, and a row that equates it with the opening. See [the ordinary form](../ordinary-form.md).

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`, with the ending `cycle`.
