# W249: `Hour ending` and `time (UTC)` were ignored

- **Found by** an independent test of the whole system.
- **How it showed.** Rows were committed an hour off.
- **Cause.** The name of the time's column was never read.
- **Fix.** Each of its words must be plain, or a zone. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_nothing_is_dropped_unread` in `tests/study/test_forecast_meaning.py`.
