# B554: a restore that was killed in the archive passed for finished

**Found by** an independent test of the operator's tools.

**How it showed.** Repeated, the command said that the folder already held a state. The group then served without three versions that the backup had.

**Cause.** The store was installed before the archive was unpacked.

**Fix.** The archive is unpacked once the backup has been accepted, and the store is installed last. An interrupted restore can be repeated. One with `--refounded` that is killed just after its store is in place needs `data/` emptied first, as the runbook says.

**Test.** `test_a_restore_that_stops_in_the_archive_leaves_no_store_and_can_be_repeated`. The original case now has every version.

**Cost.** None is known. The second reading of the backup, for files that an earlier restore had left, is gone.
