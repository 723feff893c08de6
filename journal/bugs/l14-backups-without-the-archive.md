# L14: A backup left out the archived versions

**State:** fixed.

**How it showed.** After the loss of a store and its archive, a restore gave back none of the archived versions, although a backup is said to hold every acknowledged write.

**Cause.** A backup was a copy of the store alone.

**Fix.** The backup's own copy of the store says how much has been archived. Those files are read, checked and added as a second gzip stream, and the backup fails if one is unreadable. A restore first checks them against
the archive, and then puts back those that are missing or damaged. `--without-archive` leaves them out, so that a broken archive cannot prevent all backups.

**Test.** `test_a_backup_has_the_archived_versions_and_a_restore_keeps_the_documents`.

**Cost.** A backup grows by the size of the archive, and takes that much longer. Without archived versions its format is unchanged. A plan's or run's file that has been deleted goes unnoticed, since a version need not have one, unless the backup would replace one that has it: see [L31](l31-deleted-plan-in-a-backup.md).

**A second reader** restored backups of eb95a54, 5489f1a and this release in turn into a newer archive, at the coordinator and at a gateway. Old versions stayed readable, and archiving went on.

**A third reader** deleted the store and the archive of a gateway, and restored one backup. Its plans of all four versions were the same, byte for byte.

**A fourth reader** had 5489f1a restore a coordinator's backup of this release, with two archived versions in it. With the archive still in place, that build then served all three versions unchanged.
By its code, it does not put archived files back.
