# W1711: a hurried update shed load behind a line

**Found by** a test of the safe step. **State:** fixed.

**How it showed.** If under 1% of a store's power reached the load, the safe step shed 0.4 MWh.

**Cause.** That step was only one more price.

**Fix.** It is deleted: see [Load before levels](../load-before-levels.md). So is B1693, in which it left a version without a bound. With time for 25 rounds the case is now refused, and with a deadline of 90 rounds it still was: its price must climb to 180,000.

**Test.** `test_or_half_a_per_cent` and `test_without_time_for_that_the_run_is_refused`.
