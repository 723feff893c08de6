# W455: a restore undid a silent area's leaving

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** An area had left, the backup knew it, and its gateway was off during the restore. The next version put 100 MW on its removed tie.

**Cause.** [KH28's fix](kh28-a-restore-and-a-silent-area.md) counted a silent area as having returned.

**Fix.** That fix is undone. A restore again waits for every admitted area.

**Test.** `TestARestoreDoesNotUndoTheLeavingOfAnAreaThatIsSilent` fails without it.
