# W213: a CSV file froze a default in the periods that it left out

- **Found by** an independent test of the clients.
- **How it showed.** A line of 100 MW carried 200 after a contingency, and one hour of `available_mw` capped a unit for good.
- **Cause.** The other periods were filled with that moment's `limit_mw` or maximum.
- **Fix.** They get `null`, which is resolved whenever the file is read. Lists that were stored before cannot be told from stated ones, so the changelog says what to do. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_the_other_periods_go_on_following_their_default` in `tests/study/test_forecast_meaning.py`.
