# W2301: an update went on shedding after a tie was raised

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** The update kept the old schedule at 650,000, where 60,000 was right.

**Cause.** The version handed on its gap against the relaxation, and the next run accepted any plans within that.

**Fix.** [An update is judged on today's files](../updates-on-todays-files.md). An earlier search counts only if the grid and all files are the same.

**Test.** `TestAFullSearchIsRepeatedOnlyAfterAChange`, and seed 2004 in `test_updates.py`.
