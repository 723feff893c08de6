# H655: a model file that shed nothing lost its standing vote

**Found by** an independent test of the fix of W646, which had caused it. **State:** fixed for two of the three forms that it found.

**How it showed.** A start-up named `start_Vollenhove`, or a priced `unserved_reserve`, counted as shed load. The vote was revoked, and a run refused. A cheap `wind_Ens` made the report's shed load null.

**Cause.** Any costed series with such a name counted if the rows did not show it to be a power.

**Fix.** Such a series does not count if it is an integer, or its name has "reserve" without "shed".

**Undone.** To leave out what is cheaper than an ordinary source, or lacks a whole word, hid real shedding: [W656](w656-shedding-in-kw-goes-unseen.md).

**Open.** This is a rule of names. `wind_Ens` behind a line still counts, as do `unserved_heat` and a start-up that is no integer. That errs towards refusing a run, and is better than a vote that rests on shedding.

**Test.** `test_a_series_that_is_no_power_needs_more_than_a_like_name_to_shed` failed first in the three forms, and is expected to fail for `wind_Ens`.

**Cost.** Its time was not measured.
