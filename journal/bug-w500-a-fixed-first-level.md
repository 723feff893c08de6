# W500: a roll refilled a lake whose first level Pyomo had fixed

**Found by** an independent test of the connectors.

**How it showed.** After `lake[0].fix(1000)` the file has no `lake(0)`, and each day drew 1,000 MWh anew.

**Cause.** Only series with a variable in the first period were carried.

**Fix.** Such a store opens at a constant, like any other, and takes `first_inflows`. If it lacks a closing level too, a roll that would refill it is refused.

**Test.** `test_a_lake_that_a_number_opens_needs_its_first_inflow_and_goes_on`.
