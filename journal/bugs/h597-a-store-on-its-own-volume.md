# H597: backups failed if `data/` was a volume under a nearly full folder

**Found by** an independent test of [H578's fix](h578-a-backup-on-a-disk-of-the-documented-size.md).

**How it showed.** With 5 MB free above a store of 31 MB, every backup ended with "no space left on device".

**Cause.** The folder above was asked for the room of a copy only if it was on the store's disk.

**Fix.** It always is.

**Test.** `TestABackupIsNotCheckedInASmallFolderAboveTheStoresOwnVolume`. The original case now writes its backup.

**Cost.** None is known.
