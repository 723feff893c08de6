# H2921: yesterday's scenario rejected a table of units

**Found by** an independent test of the fixes to tables. **State:** fixed.

**How it showed.** The message blamed a `start` that the table did not have.

**Cause.** The fix of L2725 laid the measurements over the old patch, without moving that to the file's new start.

**Fix.** Both kinds of table go through one function.

**Test.** `test_measurements_join_a_scenario_from_before_the_file_moved`.
