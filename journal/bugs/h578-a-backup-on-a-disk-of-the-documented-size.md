# H578: backups failed on a disk of the documented size

**Found by** an independent test of the fixes of [B551](b551-dated-backups-fill-the-disk.md) and [H553](h553-rescue-from-a-full-disk.md), which caused it.

**How it showed.** With a database of 106 MB on a disk of 461 MB, a first backup there was refused. One to another disk failed, since its check had moved there too.

**Cause.** Both asked for three free copies of the store, where the manual asks for a disk of three in all.

**Fix.** A backup must leave room for the two copies that a replica needs to rejoin. Its check stays on the store's disk if one fits.

**Test.** `TestADiskOfTheDocumentedSizeTakesABackupAndItsCheck`. Both original cases now write their backups, and B551's stops with 79 MB free beside a store of 38.

**Cost.** Earlier backups on the store's disk may now take one more copy's room than at a60cfe41.
