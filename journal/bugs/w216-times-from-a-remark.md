# W216: the times came from a column marked `x-`

- **Found by** an independent test of the connectors.
- **How it showed.** `x-published,time,demand` was rejected, and the advice put the number at the time of issue.
- **Cause.** The first cell with a date was the time, whatever its column.
- **Fix.** Remarks are never times, and a column that is named for the time comes first. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_what_is_plain_is_read_rightly` in `tests/study/test_forecast_meaning.py`.
