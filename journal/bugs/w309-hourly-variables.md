# W309: hourly variables in a model of quarter-hours were frozen

**Found by** an independent test of the connectors.

**How it showed.** `on_5` and `on_6` were read as past quarter-hours. An intraday run shed 200 MW beside an idle unit.

**Cause.** A numbering was rejected only if another number in the same names fitted the rows better.

**Fix.** A series is also rejected if its rows advance by two periods or more with each of its numbers. Stored versions with such
a model still open.

**Test.** `test_a_status_for_several_periods_must_have_the_number_of_its_last`.
