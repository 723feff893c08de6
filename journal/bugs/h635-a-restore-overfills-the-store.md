# H635: the restore of an old backup overfills the coordinator's store

**State:** open.

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A coordinator of one had a quota of 100 MiB, `keep` 2 and very large versions. It was restored from a backup that was 28 versions old.
Its store grew to 189 MiB, and no replica could claim an epoch. Nothing was lost. The tester estimates that with the default quota this takes a backup
of about a month for sixty areas, or 1.5 years for twelve.

**Cause.** `recovery.fromArchive` appends each archived version to the store, and nothing is archived until the group has been reconciled.

**Two fixes were considered, and neither was built.** Each changes a rule that keeps a restore from losing data.

- *Count the archive's versions as archived, without copying them.* Versions leave in order, so the backup's own would have to leave first, while the store may
  still prove to be another group's. No majority would have read the files back, and only the leader may have the folder mounted. Each later step would also
  read its base from the archive, on which a recovery must not depend. Runs that have to be rebuilt would need another path.
- *Archive during the recovery.* That deletes from a store that is not reconciled, and the recovery would have to wait both for the moves and for etcd's compaction.

**Workaround.** The runbook says to set the largest quota before such a restore. In one trial of the case above, the restore then ended and a run committed,
as did another after the quota was back at 100 MiB. Adding the archive's size to the quota failed: its 5 MiB of files stood for a store of 189 MiB.
In that trial, runs resumed after a restart at the old quota, about two minutes later. Why is not known.

**Test.** `TestARestoreLeavesArchivedVersionsOutOfTheStore`, which is expected to fail.
