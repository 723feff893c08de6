# L12: the check for lost records was skipped after a catch-up

**State:** fixed.

**How it showed.** A power cut just after a follower had caught up, and one flipped bit, lost a version there. A rolling restart spread the loss.

**Cause.** The follower applied its leader's compaction before its next flush. Its manifest was then of a history that had gone, and inspection let that pass.

**Fix.** A member flushes before it applies a compaction that would pass its manifest, and a slower flush never puts an older manifest back. A database
that is in that state all the same counts as damaged.

**Tests.** `TestAPowerCutJustAfterACompactionLeavesADiskThatCanBeChecked` and `TestADatabaseThatIsCompactedPastItsManifestIsNotTakenOnTrust`
fail without the fix.

**Cost.** One more flush during a catch-up. A member of an earlier build that was killed within that second copies the group's state when it is upgraded.

**A second reader** ran the review's script again, and read the fix for a flush that races a compaction, a power cut between the two, and a snapshot in between. The manifest and the mark of a compaction
are written through the same batch, in that order, so no commit has the second without the first. Nothing was found.
