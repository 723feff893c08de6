# W2736: `All times are UTC` below a table of measurements was skipped

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** With `--zone Europe/Berlin` the level was recorded an hour early.

**Cause.** A row with only a name was never looked at.

**Fix.** Each name must be a unit's or a store's.

**Test.** `test_a_footer_of_measurements_is_not_skipped` in `tests/study/test_forecast_blanks.py`.
