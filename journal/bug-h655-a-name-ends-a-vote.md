# H655: a model file that shed nothing lost its standing vote

**Found by** an independent test of the fix of W646, which had caused it. **State:** fixed for the three forms that it found.

**How it showed.** A start-up named `start_Vollenhove`, or a priced `unserved_reserve`, counted as shed load. The vote was revoked, and a run refused. A cheap `wind_Ens` made the report's shed load null.

**Cause.** Any costed series with such a name counted if the rows did not show it to be a power.

**Fix.** It now needs "shed" or a whole word of the list, no "reserve", and a cost of 1,000 or above that of every ordinary source.

**What remains.** This is a rule of names. A dear `unserved_heat` still counts, which errs towards refusing a run.

**Test.** `test_a_series_that_is_no_power_needs_more_than_a_like_name_to_shed` failed first in those three forms. Its time was not measured, which is the only cost.
