# W531: periods with negative numbers were not carried across midnight

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed but for one form.

**How it showed.** Coal with a ramp of 10 MW stepped from 310 to 110 MW.

**Cause.** Pyomo writes `coal[-1]` as `coal(_1)`, which is read as period 1 of another series.

**Fix.** To read the sign everywhere would rename series that stored plans have. So plans keep their names, and only the openings of a new day see the signs (`negative_numbers.py`). An underscore is a minus if the series without it begins at 0, and the one with it has no 0. After another underscore, it must also have no part in the rows of the last period.

Eighteen models in four spellings were rolled and planned again, with periods from 0 and from 1. All 432 histories gave the outputs, or the kind of refusal, of the same model numbered from 3.

**A second round.** An independent test of the fix found three forms that it turned down. A minimum time of a whole day reaches `stop(g__23)`, which passed for the last period's. A series with a look-ahead, such as `stop(24)`, and a lake whose outflow lags both passed for levels that are numbered by the periods' beginnings. Now that exception is for levels alone, and only if no balance leads from -1 to 0. A series with a period -1 goes on from its last period, and not from its look-ahead.

**Open.** With periods from 1 and a name such as `stop(g__24)`, a minimum time of over two days is forgotten at midnight, where the roll ought to be rejected. That variable shares a row with period 24, as `stop["g+", 24]` would. With periods from 0 the missing 0 tells them apart. No fix was tried, since a series with a long look-ahead has the same names. `test_a_minimum_time_of_three_days_is_not_forgotten_at_midnight` is expected to fail.

**Limits.** Such a level opens with its first value, and an earlier one of that series keeps its stated value. If an earlier release has committed a day that breaks a minimum time across midnight, an intraday run can be refused until that time has passed.

**Tests.** `test_a_ramp_holds_from_a_period_with_a_negative_number` failed first, as did those for a river, a lake and the three forms of the second round. The cost in time was not measured.
