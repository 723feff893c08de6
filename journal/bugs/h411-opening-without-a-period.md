# H411: an opening level such as `lake_init` stopped every run

**Found by** an independent test of the connectors.

**How it showed.** A corrected past inflow, or a roll that kept periods, had every area told that no agreement exists.

**Cause.** A variable without a period counted as open although it was fixed, so its past rows still bound.

**Fix.** A constant keeps no row open. One that stands where later balances have the level before is an opening, and is carried.

**Test.** `test_the_row_of_an_opening_variable_is_past_once_its_period_is`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** None is known.
