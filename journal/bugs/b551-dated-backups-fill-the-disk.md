# B551: backups with dated names took the store's room

**Found by** an independent test of the operator's tools.

**How it showed.** 26 backups named `backup-DATE` exited with status 0, and left 14 MB beside a store of 34 MB.

**Cause.** The first two backups to a name were exempt from the check of room, as a possible rescue. With dated names each is a first.

**Fix.** None is exempt, as the command's help says. A rescue goes to another disk, which works since [H553](h553-rescue-from-a-full-disk.md).

**Test.** `TestABackupUnderANewNameDoesNotFillTheStoresDisk`. The original case now stops in time.

**Cost.** A first backup onto a nearly full store's own disk is refused.
