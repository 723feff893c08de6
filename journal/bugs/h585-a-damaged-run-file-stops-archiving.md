# H585: a damaged run file stopped archiving after a restore

**State:** fixed.

**Found by** reading the fix of [L563](l563-a-key-after-a-second-restore.md), which caused it.

**How it showed.** An archived run's file was cut short, and the coordinator was restored from a backup older than that run. It logged `cannot archive a version`, and archived no later one.

**Cause.** The restore now rebuilds such a run in the store. Archiving then had to put it where the damaged file is, and files are never replaced. Versions leave in order.

**Fix.** That run stays in the store, where reads find it first, and the rest of its version leaves. A backup passes over a damaged file whose key the store has. Otherwise every backup would have failed from then on.

**Cost.** One more read of the archive for each version that the coordinator moves; not timed. Nothing reports the damaged file, which is no longer needed.

**Test.** `TestADamagedRunFileHoldsUpNeitherArchivingNorBackups` failed first. On a real cluster archiving goes on, and the run's key finds its version, also after a new backup and a restore from it.
