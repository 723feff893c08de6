# KW10: a drill's backup was served

**Found by** a second reading of [the recovery](../commit-certificate.md).

**How it showed.** A copy of the service committed two or more versions in a drill, and its backup was restored into the real coordinator. The real areas installed those versions, for which they had no plans.

**Cause.** The copy has the same identity and key. The recovery asked the areas whether the backup's last version had committed only if that was the very next.
It was left so because areas that have all gone back to older disks give the same replies about a true version.

**Fix.** Since the replies cannot tell, a person must. A version is not served if an intact area whose vote it needed has no trace of it, and no area that has kept its disks has any.
That holds wherever it comes from: the backup, the archive, or a restored gateway. It also holds for a drill's void numbers. `tielined restore --ahead` says that the versions were published.

A drill may also have changed the trust file. If the backup's has forked from the replica's, the replica's stays. But if the backup's revokes a certificate or lacks a partner
that the replica's trusts, either could undo somebody's exclusion, so the restore needs `--refounded` (`TestADrillsBackupDoesNotUndoARevocation`).

**Cost.** One more restore, with that option, if the areas really have gone back.

**Limit.** If every area has lost its disks too, or none has ever been in a run, nothing is left that knows the real history.

**Tests.** `TestADrillsBackupNeedsAPersonsWord`, `TestADrillsVersionsDoNotComeInThroughAGatewaysBackup`, `TestADrillsVoidNumbersDoNotHideATrueVersion`.
Each Go test here was later seen to fail on the commit before the fix.
