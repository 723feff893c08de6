# S458: a silent area's quota began afresh

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** An operator's gateway was off during a restore, and its quota of 2 gave 4 what-ifs.

**Cause.** Charges are matched only to areas that have replied, and [KH28's fix](kh28-a-restore-and-a-silent-area.md) went on without some.

**Fix.** That fix is undone. A restore again waits for every admitted area.

**Test.** `TestARestoreGoesOnWithoutAnAreaThatCanKnowNoLaterVersion` notices if it stops waiting. The original case gives 2 what-ifs, once adapted to start the gateway after 25 s of that wait.
