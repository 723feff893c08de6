# H2727: the title `Unit;MW` made a forecast a table of measurements

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** It was rejected, even with `--ignore-titles`.

**Cause.** `unit` beside any other column of that table decided.

**Fix.** `mw` alone does not decide.

**Test.** `test_a_forecasts_title_does_not_make_it_a_table_of_units` in `tests/study/test_forecast_blanks.py`.
