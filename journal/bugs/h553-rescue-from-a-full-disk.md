# H553: a full or read-only disk could not be rescued

**Found by** an independent test of the operator's tools.

**How it showed.** `tielined backup` to another disk failed with "no space left on device".

**Cause.** It checked its copy beside `data_dir`.

**Fix.** If that disk lacks the room or takes no writes, the copy is checked beside the backup. That is not the rule, since the database needs locks that some network storage lacks.

**Test.** `TestABackupIsCheckedBesideItsFileIfTheStoresDiskIsFull`. Both original cases, full and read-only, now write their backups.

**Cost.** The backup's disk then needs room for a second copy of the store, for a moment.
