# W2731: a scenario's table copied a series that it never named

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** A table for tomorrow also copied a unit's `available_mw`, and the what-if then ignored tomorrow's derating.

**Cause.** A patch that adds periods lengthened every list of the file.

**Fix.** A scenario's patch leaves out the series with a usual value, which a run lengthens by itself.

**Test.** `test_a_table_that_adds_periods_copies_no_series_that_it_does_not_name`.
