# W500: a roll refilled a lake whose first level Pyomo had fixed

**Found by** an independent test of the connectors.

**How it showed.** After `lake[0].fix(1000)` the file has no `lake(0)`, and each day drew 1,000 MWh anew.

**Cause.** Only series with a variable in the first period were carried.

**Fix.** Such a store opens at a constant, like any other, and takes `first_inflows`. One that has no balance in the first period is refused. If the final level is fixed instead, the last period's opening passed for what was left. The balances now show how levels are numbered. What is left then follows from the last flows if all inflows are alike, and otherwise the roll is refused.

**Test.** `test_a_lake_that_a_number_opens_needs_its_first_inflow_and_goes_on`.
