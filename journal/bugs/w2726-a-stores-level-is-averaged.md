# W2726: a store's least levels were averaged

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** Half-hourly levels of 100, 300, 200 and 200 gave 200 for the first hour. PyPSA's `e_min_pu` was always averaged.

**Cause.** Averaging was detected afterwards, by a result that was none of the column's numbers.

**Fix.** Each series has one way to join the rows of a period: the mean, the least, or none.

**Test.** `test_a_level_is_never_averaged` in `tests/study/test_forecast_blanks.py`.
