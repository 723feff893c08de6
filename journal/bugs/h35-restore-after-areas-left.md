# H35: A restore waited for ever for areas that had been expelled

**State:** fixed by [the commit certificate](../commit-certificate.md). What follows is the history before that.

**How it showed.** An independent tester of the operator's tools found it, with real processes. Two neighbours left by the runbook's steps, and the coordinator was then restored from a backup that was older than their last version.
It answered nothing, and logged that `the areas' recollections contradict each other`, although all were honest. So it did when one end of a tie was restored and the other was expelled, as the runbook advises for an area that is gone.

**Cause.** A version is given up as void if two areas cannot describe their parts of it, since they may be the ends of one tie. Only areas that had replied were counted, and an expelled area is not asked.

**Fix.** A member that was passed over counts too. To expel an area is a person's decision, which is what L19 demands before a version is given up. A new store beside them still makes the restore wait, since its earlier disk may return.

**Test.** `TestARestoreGoesOnWithoutTheExpelledEndsOfATie`, whose first two cases failed before the fix.

**Cost.** Such a version becomes void at the coordinator, unless it was archived. The remaining areas keep their parts of it, and later versions are recovered. Before, the operators could also have admitted the areas again, if their disks still existed.

**What is left.** An area that joined with a tie after the backup is no member of the version before. If it and its neighbour have both been expelled, the restore still waits, until it is given the archive or a newer backup.
The coordinator hears just the same if both areas are still there and it has only lost their cards, and to go on would then lose the version. `TestARestoreGoesOnThoughBothEndsOfATieCameAndWentSinceTheBackup` shows the wait.

**A second reader** found that this fix, as first made, could lose a version. Two areas joined after the backup, and a later version added a tie between them. The coordinator was restored with a trust file as old as the backup,
so it did not ask them, took them for expelled, and made that version void. That happened twice in two tries on real processes. With the present trust file, or before the fix, the version was recovered.

**That loss is mended.** Only a founder, which is an area of the first run, now counts as expelled, since every backup's trust has known of it. For any other the restore waits, as it did before this fix.
`TestAreasThatJoinedSinceTheBackupAreNotTakenForExpelled` failed first, and the reader's script now recovers the version. To count the other members of the backup's version too would take a record of them, since a recovery appends its versions over several terms.

**A third reader** saw the second reader's case recover its version, and saw runs commit again after a restore had made the latest version void. But a version can still be lost, since a backup's trust need not know of a founder.
Two founders left and were expelled, the coordinator was backed up, and they joined again. A later version added a tie between them, and a restore with the backup's trust file made it void, twice in two tries on real processes. With the present trust file it was recovered.
In a unit test only, one dishonest area also made a version void by adding a false flow to its part, if a founder had been expelled. Without that founder the restore waited.

**Both of those are mended.** A founder that the backup's grid has as gone no longer counts as expelled (`TestAFounderThatHadLeftByTheBackupIsNotTakenForExpelledSince`).
And no version is given up if it is whole without one area's part, which names that area (`TestAnInventedFlowDoesNotVoidAVersionThatAnotherAreaHasWhole`). Both tests failed first.
A trust file that has a founder as expelled is still believed, although the area may have been admitted again since. So restore with the party's latest trust file.

**A fourth reader** read both changes, and saw the third reader's case recover its version on real processes. The invented flow was tried only by its unit test. The case of the old trust file loses a version at 442e211a, twice in two tries: two founders with a tie between them
were expelled, the coordinator was backed up while its grid still had them, and they were admitted again. A restore with the backup's trust file made the next version void. With the present trust file it was recovered.
**That loss came with this fix:** a build of 4c4ef3d7 waited, and recovered the version once it had the present trust file.

**That is mended too.** Nobody counts as expelled while the trust file is still the backup's, which the store's revisions show (`TestNobodyCountsAsExpelledWhileTheTrustFileIsTheBackups` failed first).
That reader's case now waits, and recovers its version with the present trust file, and both of the finder's cases still go on. A trust file from after the backup is believed, even if it is not the latest.

**A fifth reader** saw the fourth reader's case wait, and then recover its version, with three replicas at 62a64af9. But with one replica that history **still lost the version** in two ways, each twice in two tries. In one, the restored node's trust file differed from the backup's only by a person's revoked certificate.
In the other, the latest trust file arrived during a step of the recovery, which chooses whom to ask before it reads the file's revision. An archive that took 1.5 s to open a file widened that gap. **Both losses came with this fix:** a build of 4c4ef3d7 recovered the version in one try of each.
Those two tries ran out of time on busy cores, and were finished by hand. A try of the second way with three replicas ran out of time too, and has no verdict.

## The fix is undone

Four readers in a row found a history in which the fix made a confirmed version void, and each repair left another. All had one cause: a trust file that lacks an area does not show that the area is gone for good.
The old bug is a wait, which loses nothing, so it is the lesser one. An area that is not asked no longer counts, and the rules for founders and for the trust file's age went with that, as did their tests.
`TestAVersionIsNotGivenUpForAreasThatWereNotAsked` fails with the fix in place. `TestARestoreGoesOnWithoutTheExpelledEndsOfATie` is now expected to fail. The check for an invented flow stays.

The wait ends with a backup that has the version, with the archive if it has it, or once an end with its disk is admitted again. A real fix would take a command by which a person gives a version up, and that has not been built.

## Tests that no longer exist

- `TestARestoreGoesOnWithoutTheExpelledEndsOfATie` has given way to `TestARestoreGoesOnWithoutTheEndsOfATieThatHaveLeft`.
- `TestAVersionIsNotGivenUpForAreasThatWereNotAsked` has given way to `TestAnOldVersionIsNotGivenUpForAreasThatWereNotAsked`.
- `TestAFounderThatHadLeftByTheBackupIsNotTakenForExpelledSince`, `TestARestoreGoesOnThoughBothEndsOfATieCameAndWentSinceTheBackup`, `TestAreasThatJoinedSinceTheBackupAreNotTakenForExpelled` and `TestNobodyCountsAsExpelledWhileTheTrustFileIsTheBackups` were removed in b48114d0, with the undoing of that fix.
- `TestAnInventedFlowDoesNotVoidAVersionThatAnotherAreaHasWhole` was removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
