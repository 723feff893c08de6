# H460: a backup of an emptied archive dropped its mark

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** After a restore onto new storage, archiving and backups failed until `lost-through-N` was created again.

**Cause.** The mark travelled with the first file, and there was none.

**Fix.** It then travels alone, and goes straight into the archive's folder. So it stays there if that backup proves to be the wrong one.

**Test.** `TestABackupOfAnArchiveThatHasLostEverythingKeepsTheMark` fails without it.
