# W2950: a refresh replaced a table's number that equalled the model's

**State:** fixed.

**Found by** an independent test of refreshes, on a cluster.

**How it showed.** A table limited a tie to 150, 150, 100 and 150 MW, and its rating was 150. A refresh to 200 made that 200, 200,
100 and 200, and said that the changes were kept. A solar forecast's zeros likewise rose with a row of `--units`.

**Cause.** The fix of W2873 took every period that had the usual value for one that no table had set.

**Fix.** A series' note names the periods that no table has set, and the coordinator keeps that with the grid. [The
decision](../whose-number-it-is.md) has the options.

**Test.** `tests/generate/test_refresh_stories.py`, and `test_a_tables_limit_stays_when_the_rating_rises` and
`test_a_forecasts_zeros_stay_when_a_row_rises_from_0_after_a_roll` in `tests/generate/test_import_refresh.py`.

**Cost.** Two more fields in a note and in `TieSeries`. A list that an earlier release made stays whole, as that release kept it,
and is named.
