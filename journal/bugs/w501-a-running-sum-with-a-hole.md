# W501: a roll that kept periods refilled a running sum that lacked an hour

**Found by** an independent test of the connectors.

**How it showed.** The levels of one version were 0, 0 and 900.

**Cause.** A running sum was known by a flow in every period. Any other store was taken to follow from its last kept level.

**Fix.** It is known by a last row that has all the flows of the one before. Such a store is also found without `stores`, and takes `first_inflows`. A day's fixed energy, which passed for a level, no longer does.

**Test.** `test_a_lake_that_a_number_opens_needs_its_first_inflow_and_goes_on`.
