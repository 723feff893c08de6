# W250: daily rows missed the change of the clocks

- **Found by** an independent test of the whole system.
- **How it showed.** A limit missed the 25th hour of a long day, and overwrote the hour after a short one.
- **Cause.** Every row had the same number of periods.
- **Fix.** A row of over an hour that crosses the change ends where the next begins, or with its local day. Otherwise it is rejected. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_a_row_for_a_day_covers_a_long_or_a_short_one` in `tests/study/test_forecast_meaning.py`.
