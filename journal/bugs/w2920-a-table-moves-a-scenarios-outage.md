# W2920: a table for a scenario moved its numbered outages to the file's new day

**Found by** an independent test of the fixes to tables. **State:** fixed.

**How it showed.** They were kept while the patch got the new start.

**Cause.** The fix of L2725 looked only for lists when it asked whether a patch was for another day.

**Fix.** It asks the rule that loads use, `is_dated_by_its_file`.

**Test.** `test_a_numbered_outage_does_not_move_to_the_files_new_day`.
