# H221: one hour in a CSV file made a PyPSA constant run out

- **Found by** an independent test of the whole system.
- **How it showed.** The next roll failed for all areas, because `marginal_cost` had only today's periods.
- **Cause.** The number became a list, and nothing remembered it.
- **Fix.** The file notes the number, which then holds in every period that a forecast, a patch or a run adds. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_a_constant_does_not_run_out_because_one_hour_was_set` in `tests/study/test_forecast_meaning.py`.
