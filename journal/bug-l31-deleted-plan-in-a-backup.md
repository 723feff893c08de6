# L31: A backup does not notice that an archived plan has been deleted

**State:** open.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. A gateway's archived plans were deleted, with their spares. `tielined backup` then succeeded, and replaced an
earlier backup that had them. [L14](bug-l14-backups-without-the-archive.md) had noted this as a cost, but the documents said that the command fails.

**Cause.** An area has no plan for a version that it had no part in, or whose plan a restore has lost. The store does not record which archived versions had one, so a deleted file looks the same. So does
the file of a coordinator's run, since runs are pruned.

**What a fix needs.** To fail on every missing plan would end all backups of a gateway that has ever lost one in a restore. The store would have to record which plans it has archived, and that would not cover
those that earlier releases archived. This has not been tried.

**Until then,** give each backup a new file name. The backup loses nothing that the archive still has, and a missing version or a damaged plan does make it fail.

**Test.** `TestABackupFailsIfAnArchivedPlanHasBeenDeleted` shows it.
