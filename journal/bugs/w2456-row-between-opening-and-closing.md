# W2456: a new day dropped a row between a lake's opening and its closing

**Found by** an independent test of the clients and connectors.

**How it showed.** With `lake_final >= lake_init`, the second day emptied the lake.

**Cause.** `_outdated` dropped every inequality that had a carried variable and none with a period.

**Fix.** A new day uses the same rule as an intraday run: a row goes only if everything else in it is a constant. The row now binds, so it must also give way when inflow fails. A limit on a variable that equals a level therefore counts as one on the level.

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`, with the ending `final`.
