# W214: after a roll, `period` counted from another day

- **Found by** an independent test of the clients.
- **How it showed.** Period 8 went into yesterday, and period 30 into period 6.
- **Cause.** A number counted from the file's start, and every command's from the horizon's.
- **Fix.** It counts from the same instant as `tieline outage` does. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_a_periods_number_counts_from_the_horizon` in `tests/study/test_forecast_meaning.py`.
