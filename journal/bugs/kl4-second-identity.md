# KL4: the backup of a disk that had drawn a second identity was refused for good

**Found by** a second reading of [the migration](../migration.md).

**How it showed.** A lone coordinator was started on its disk of 5489f1a after newer versions. The runbook's cure, to restore a backup of that disk, failed even with `--refounded`.

**Cause.** The disk had no identity, so it drew another. The recovery could drop a mistaken identity only from a backup without versions.

**Fix.** It can drop one from any backup whose versions have no certificates. Those versions are then compared with the areas', as for any backup from before identities.

**Test.** `TestABackupThatHasSignedNothingUnderASecondIdentityIsStillTheServices`.
Each Go test here was later seen to fail on the commit before the fix.
