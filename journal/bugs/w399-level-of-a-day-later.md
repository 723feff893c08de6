# W399: a roll opened a model file's lake at the level of a day later

**Found by** an independent test of the connectors.

**How it showed.** With levels `lake_0` to `lake_48` at the periods' beginnings, a roll by 24 hours drew 2,000 MWh from an empty lake.

**Cause.** The opening took `lake_48`, however far the roll went. The right level belongs to a period that is not past.

**Fix.** Plans carry each period's closing level under `history/closing/`. For a stored plan it follows from the balance.

**Test.** `test_levels_at_the_periods_beginnings_go_on_from_where_the_horizon_rolls_to`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** One more series for each such level. A stored plan's last inflow is taken from today's file.
