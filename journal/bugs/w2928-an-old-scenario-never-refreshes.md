# W2928: after the upgrade, loading a scenario's table again kept the old forecast

**Found by** an independent test of the fixes to tables. **State:** fixed.

**How it showed.** The periods that the table did not name stayed as 33868b8a had copied them.

**Cause.** Such a patch has no record of which numbers were given, and looks like one that somebody wrote. To keep its series is wrong for the first, and to replace it loses the second.

**Fix.** The table is rejected, and the message says to delete the scenario or edit its patch. That is needed once, and is an upgrade step. The script expects a refresh, so it stops at that message.

**Test.** `test_a_whole_series_is_neither_dropped_nor_kept_by_a_guess`.
