# W2929: Versions read as lost for good while their only holder was down

**State:** fixed.

**Found by** an independent test of the fixes to the archive.

**How it showed.** In L2748's story, `schedule --after` passed over 77 intact versions with exit status 0.

**Cause.** That fix made the refilling replicas incomplete, but left them whole for reads, so that a dead replica would
stop none.

**Fix.** A replica that has yet to ask every other is not whole either, and such a read is unavailable. H2930's fix
keeps that from outlasting the refill.

**Test.** `TestAMarkGivesUpNoFileWhoseHolderIsDown`.

**Cost.** None beyond the refill.
