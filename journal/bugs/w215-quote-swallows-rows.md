# W215: a quotation mark in a remark dropped the later rows

- **Found by** an independent test of the clients.
- **How it showed.** Only two of four rows were set.
- **Cause.** A ditto mark opened a cell that ran to the next mark, or to the file's end.
- **Fix.** A cell of several lines is rejected if one of them looks like a row. A strict reader would miss two ditto marks. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_nothing_is_dropped_unread` in `tests/study/test_forecast_meaning.py`.
