# W303: an objective variable counted kept and later periods

**Found by** an independent test of the connectors.

**How it showed.** `report` gave 41,600 for two periods that cost 10,400.

**Cause.** Only the objective's own coefficients were zeroed outside the open periods. A total has no period, so it kept all its
costs.

**Fix.** If the objective has only totals, their equations move the costs to the variables that they add up.

**Test.** `test_an_objective_variable_counts_only_the_periods_that_are_planned`.
