# W212: a unit in a header was dropped

- **Found by** an independent test of the clients.
- **How it showed.** `demand [MWh]` in quarter-hours served a quarter of the load. `(MW)` on a PyPSA share committed a farm of 100 MW at 350.
- **Cause.** MW and MWh were stripped from any column's name.
- **Fix.** The unit must be the series' own, and a series of unknown unit takes none. See [reading a forecast](../reading-a-forecast.md).
- **Test.** `test_nothing_is_dropped_unread` in `tests/study/test_forecast_meaning.py`.
