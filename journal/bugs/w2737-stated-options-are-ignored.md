# W2737: `--count-from` and `--row-minutes` were ignored by some tables

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** Period 9 of a measurement, counted from 1, was an hour late. Rows of `Date,Hour` lasted an hour despite `--row-minutes 240`.

**Cause.** The header overrode the option in silence, and the table of units never read it.

**Fix.** Measurements obey `--count-from`. An option that contradicts the header is an error.

**Test.** `test_measurements_can_count_from_one` and `test_an_option_that_contradicts_the_header_is_not_ignored` in `tests/study/test_forecast_blanks.py`.
