# KL5: a trial's disk won in a group that was older than identities

**Found by** a second reading of [the migration](../migration.md).

**How it showed.** At the first start after an upgrade from eb95a54 or 5489f1a, one replica had a trial's disk with the same authorities. Its longer log
replaced the other two, whose data was left only in `before-upgrade`.

**Cause.** Such disks have no identity, and the comparison of their records had been [removed](../one-identity.md).

**Fix.** A state without an identity again reports *landmarks*: checksums of the records that still stand at its 64 oldest revisions. A record that stands
in the later of two databases must have stood in the earlier. A disk that contradicts the leader or a majority is left alone, and if there is neither, all wait.

The earlier comparison needed both disks to have a record at the same revision. This one also notices a record that is missing.
A member goes on reporting the landmarks that it joined with. Otherwise the trial's disk would win in the moment between the others' joining and their first election.

**Cost.** Two more passes over the database at each start without an identity, and a few kilobytes in that life's reports.

**Tests.** `TestATrialsDiskChangesNothingInAGroupThatIsOlderThanIdentities`, `TestLandmarksContradictOnlyIfNoHistoryLeadsFromOneToTheOther`.
