# L31: A backup replaced one that had a plan which the archive had lost

**State:** fixed: [a backup never destroys an earlier one](../backup-generations.md). `test_a_backup_with_a_plan_that_the_archive_has_lost_outlives_the_next` checks it. What follows is the history before that.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. A gateway's archived plans were deleted, with their spares. `tielined backup` then succeeded, and replaced an
earlier backup that had them. [L14](l14-backups-without-the-archive.md) had noted this as a cost, but the documents said that the command fails.

**Cause.** An area has no plan for a version that it had no part in, or whose plan a restore has lost. The store does not record which archived versions had one, so a deleted file looks the same. So does
the file of a coordinator's run, since runs are pruned.

**Fix.** The earlier backup is itself the record. Before the new one takes its place, the two are compared. If both have the same archived version, byte for byte, and only the earlier one has its plan or run, in the archive or in the store,
the command fails, names the first such file, and changes nothing. A file that is another system's backup, or no backup, is replaced as before.

**Rejected.** To fail on every missing plan would end all backups of a gateway that has ever lost one in a restore. A record in the store would not cover what earlier releases archived.

**Test.** `test_a_backup_with_a_plan_that_the_archive_has_lost_is_not_replaced` fails on the build before the fix. It replaces an expected failure that asked for the rejected rule.
`TestABackupIsReplacedUnlessItHasAPlanThatTheArchiveHasLost` and `TestAPlanThatIsStillInTheStoreIsNotLost` cover the backups that must still be replaced.

**Cost.** A backup that replaces another reads both once more, and fails if it may not open the earlier one. The time was not measured. After a plan has been deleted, backups to that name fail until someone moves the file aside.
A backup to a new name still succeeds without the deleted plan, and without a warning. It has all that the archive has, and destroys nothing.

**A second reader** backed three groups up to one name each, on real processes: after archiving, restores from the last and from an older backup, a restore into an empty archive, a roll-back to 5489f1a and the upgrade. None was refused. Pruning was read, not tried.
But at 442e211a the only backup with a plan was still replaced in two cases, each twice in two tries. In one, the plan was archived and deleted after that backup, which had it only in its store. In the other, a gateway lost its disk and its archive, and was
restored from an older backup. It archived the newer versions again, without plans and in other bytes, so they were not compared. Before the fix every backup was replaced. The new tests passed 30 times in Go, and 6 times on a cluster.

Neither case has been fixed. The first has an expected failure. To mend it, the command would have to open the store of the earlier backup, and for the second to compare versions by their keys instead of their bytes. Neither was tried.

## Tests that no longer exist

- `test_a_backup_with_a_plan_that_the_archive_has_lost_is_not_replaced` has given way to `test_a_backup_with_a_plan_that_the_archive_has_lost_outlives_the_next`.
- `TestABackupIsReplacedUnlessItHasAPlanThatTheArchiveHasLost` and `TestAPlanThatIsStillInTheStoreIsNotLost` were removed in c4cffbfc, with [the generations of backups](../backup-generations.md).
