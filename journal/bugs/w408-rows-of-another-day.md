# W408: `explain` gave a dated model's rows of another day

**Found by** an independent test of the clients' reports.

**How it showed.** After a roll of a model of three days, it gave a price of 70 where gas was marginal at 80.

**Cause.** Rows were numbered by the model's own periods, and looked up by the horizon's.

**Fix.** A solver counts its rows from the first open period, as it does its series.

**Test.** `test_a_dated_models_rows_are_those_of_the_horizons_hours`, which fails on the old code.
