# W211: `14:00-15:00` was read as an offset from UTC

- **Found by** an independent test of the clients.
- **How it showed.** Three afternoon hours were committed on the next morning.
- **Cause.** Anything after a minus sign passed for an offset.
- **Fix.** A time may have an end, and an offset must be one that a zone could have. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_what_is_plain_is_read_rightly` in `tests/study/test_forecast_meaning.py`.
