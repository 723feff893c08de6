# W531: periods with negative numbers were not carried across midnight

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** Coal with a ramp of 10 MW stepped from 310 to 110 MW.

**Cause.** Pyomo writes `coal[-1]` as `coal(_1)`, which is read as period 1 of another series.

**Fix.** To read the sign everywhere would rename series that stored plans have. So plans keep their names, and only the openings of a new day see the signs (`negative_numbers.py`). An underscore is a minus if the series without it begins at 0, and the one with it has no 0. After another underscore, it must also have no part in the rows of the last period.

Eighteen models in four spellings were rolled and planned again, with periods from 0 and from 1. All 432 histories gave the outputs, or the kind of refusal, of the same model numbered from 3.

**A second round.** An independent test of the fix found three forms that it turned down. A minimum time of a whole day reaches `stop(g__23)`, which passed for the last period's. A series with a look-ahead, such as `stop(24)`, and a lake whose outflow lags both passed for levels that are numbered by the periods' beginnings. Now that exception is for levels alone, and only if no balance leads from -1 to 0. A series with a period -1 goes on from its last period, and not from its look-ahead.

**A third round.** With periods from 1, a minimum time of over two days was forgotten at midnight, where the roll ought to be rejected. Its `stop(g__24)` shares a row with period 24, as `stop["g+", 24]` would. A river that takes over a day was filled again every day too, since it has no number 0. Names cannot tell these from a series with a long look-ahead, but rows can:

- A row that also has the series' number 0 no longer shows that a variable belongs to the last period.
- A series is signed if its rows recur a period later with its numbers lower by one, and all other numbers higher. One row that does not recur so rules that out, and a power's balance is such a row.

150 random models had minimum times in three forms, rivers, ramps, lakes, and a real series with a name like a signed one. Each was rolled and planned again, in up to four spellings and with periods from 0 and from 1. Of 1,049 histories, 219 differed from the same model numbered from 101 before the fix, and none after it. In 597 the right answer was a rejection.

**A fourth round.** An independent test of that found the river filled again if it ends in a pond, whose first balance has no level before it. A row now also recurs if its numbered variables are part of a later one. `test_such_a_river_is_not_filled_again_above_a_pond` failed first. The random models were not run again.

**Limits.** Such a level opens with its first value, and an earlier one of that series keeps its stated value. If an earlier release has committed a day that breaks a minimum time across midnight, an intraday run can be refused until that time has passed.

**Tests.** `test_a_ramp_holds_from_a_period_with_a_negative_number` failed first, as did those for a river, a lake and the three forms of the second round. So did `test_a_minimum_time_of_three_days_is_not_forgotten_at_midnight` and `test_a_river_that_takes_over_a_day_is_not_filled_again_at_midnight`. `test_a_series_that_looks_far_ahead_has_no_negative_numbers` guards the other side. The cost in time was not measured.
