# W531: periods with negative numbers were not carried across midnight

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** Coal with a ramp of 10 MW stepped from 310 to 110 MW.

**Cause.** Pyomo writes `coal[-1]` as `coal(_1)`, which is read as period 1 of another series.

**Fix.** To read the sign everywhere would rename series that stored plans have. So plans keep their names, and only the openings of a new day see the signs (`negative_numbers.py`). An underscore is a minus if the series without it begins at 0, and the one with it has no 0. After another underscore, it must also have no part in the rows of the last period.

Eighteen models in four spellings were rolled and planned again, with periods from 0 and from 1. All 432 histories gave the outputs, or the kind of refusal, of the same model numbered from 3.

**A second round.** An independent test of the fix found three forms that it turned down. A minimum time of a whole day reaches `stop(g__23)`, which passed for the last period's. A series with a look-ahead, such as `stop(24)`, and a lake whose outflow lags both passed for levels that are numbered by the periods' beginnings. Now that exception is for levels alone, and only if no balance leads from -1 to 0. A series with a period -1 goes on from its last period, and not from its look-ahead.

**Limits.** Such a level opens with its first value, and an earlier one of that series keeps its stated value. If an earlier release has committed a day that breaks a minimum time across midnight, an intraday run can be refused until that time has passed.

**Tests.** `test_a_ramp_holds_from_a_period_with_a_negative_number` failed first, as did those for a river, a lake and the three forms of the second round. The cost in time was not measured.
