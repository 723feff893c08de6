# W2455: an intraday run freed an opening that a row fixed

**Found by** an independent test of the clients and connectors.

**How it showed.** A lake that had to end as it began was emptied, and `conform` failed the manual's own example.

**Cause.** `Horizon.matrix` dropped the row `lake_0 = 300` as one of the past, and did not pin the variable since that very row made it count as fixed.

**Fix.** Every opening is pinned once a period is past, and a row goes only if all its variables are pinned or constant (`Shape.rows_of_only`). An opening whose value nobody has kept stays free, and keeps its rows.

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps` and `test_the_example_conforms`.
