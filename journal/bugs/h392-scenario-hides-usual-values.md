# H392: a scenario from a CSV file hid the file's usual values

- **Found by** an independent test of the CSV reader.
- **How it showed.** After a later forecast for another PyPSA constant, tomorrow's run of the scenario failed for want
  of periods.
- **Cause.** `x-usual_values` was a list, so the patch's copy replaced the file's. `follow_patch` likewise dropped the
  note of a second forecast.
- **Fix.** The notes are an object keyed by series, and a patch has only those of the lists that it sets. No release
  stored the earlier form.
- **Test.** `test_two_forecasts_keep_each_others_constants` in `tests/study/test_forecast_doubts.py`.
