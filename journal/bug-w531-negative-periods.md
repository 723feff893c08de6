# W531: periods with negative numbers were not carried across midnight

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** Coal with a ramp of 10 MW stepped from 310 to 110 MW.

**Cause.** Pyomo writes `coal[-1]` as `coal(_1)`, which is read as period 1 of another series.

**Fix.** To read the sign everywhere would rename series that stored plans have. So plans keep their names, and only the openings of a new day see the signs (`negative_numbers.py`). An underscore is a minus if the series without it begins at 0, and the one with it has no 0. After another underscore, it must also lack the last period.

Eighteen models in four spellings were rolled and planned again, with periods from 0 and from 1. All 432 histories gave the outputs, or the kind of refusal, of the same model numbered from 3.

**Limit.** A level that is numbered by the periods' beginnings opens with its first value. An earlier one of that series keeps its stated value, since it would otherwise be taken for the opening.

**Tests.** `test_a_ramp_holds_from_a_period_with_a_negative_number` failed first, as did those for a river and a lake. The cost in time was not measured.
