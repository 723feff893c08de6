# L4: Nothing said which group an archive, a disk or a backup belongs to

**State:** fixed by [one identity](../one-identity.md) and [the commit certificate](../commit-certificate.md). `test_a_new_machine_never_serves_the_backup_of_a_trial` checks the last case. What follows is the history before that.

**How it showed.** (a) Another system's archived flows were served as version 1, and a gateway served another area's plan. (b) One foreign disk with a longer log overwrote two good ones.
(c) A coordinator that was restored from another system's backup served that system's versions.

**Cause.** Every founding is generation 1, archived files had only their key, and a recovery compared only the versions after the backup.

**Fix.**

- **Archives.** Each file's gzip header names its party and the first run that the group archived, and the store keeps that name. A file without one, or a store that does not know it yet, is matched by history:
  the folder must have the newest run that left the store, and a plan must name this area. Nothing is written beside another group's file, and a plan is never taken in place of a different one.
- **Disks.** The first leader stores a random identity, and reports carry it. A member whose identity is not the leader's or the majority's counts as blank, says so, and leaves its disk alone. With no majority for
  any identity, all wait. Each replica also notes its identity beside its trust file.
- **Backups.** `restore` refuses another party's, and one that contradicts the archive. A restored coordinator compares its last two versions with every area's, and a restored gateway its last with the coordinator's.
  Callers are told why the group stays unreconciled.

The archive does not use the disks' identity. A backup of an earlier release has none, so a group that is restored on new machines would draw a new one and disown its own archive. A run's id is the same after any restore.

**Tests.** `TestAnotherGroupsFolderIsNeitherServedNorWrittenTo`, `TestAnEarlierReleasesArchiveAndBackupAdoptTheGroupsIdentity`, `TestDecide`, `TestAnotherGroupsDiskChangesNothing`, `TestAGroupOfOneKnowsAnotherGroupsDisk`,
`TestAnotherPartysBackupIsRefused`, `TestTheBackupOfAnotherSystemIsNeverServed`, `TestAnotherAreasBackupIsNeverServed`.

**Cost.** New keys in the store, a comment in each archived file, `Identity` in reports, and `Recollection.earlier`, which repeats what the coordinator told the area. Each start scans the database once more, as far as the identity.
A read of an earlier release's file reads at least one more. A folder that lacks the group's newest archived run no longer serves such files, so folders that L1 scattered must be merged.

**A second reader** upgraded a running cluster from 5489f1a one replica at a time, with failovers and power cuts in the mixed groups. Stores, archives and backups of eb95a54 (three replicas) and 5489f1a (one) were upgraded
and restored. `tieline up` runs `init` on each replica, and gave one identity. The changed tests are as strict as before. Six things were found and fixed:

| What was wrong | Fix | Test |
|---|---|---|
| In a mixed group, an old leader finished a move that a new one had begun. The next new leader chose another name, and **that version was refused as another group's for good.** | The name is always that of the group's first run. | `TestLeadersOfTwoReleasesThatTakeTurnsLeaveEveryFileReadable` |
| Among disks of 5489f1a, a foreign one still overwrote two good ones. | Reports carry *landmarks*, checksums of the 128 oldest records. One generation never has two records at one revision. | `TestDisksDifferByTheirRecordsAlone`, `TestDecide` |
| A foreign disk won beside two that had just been founded. One without an identity won beside a good one and a blank or overridden one. | They all wait, and say why. | `TestDecide` |
| A group that was given another's disks all at once served them. | Every replica keeps the note that a group of one kept, and reports itself blank if its disk differs. | `TestAGroupKnowsThatAllItsDisksAreAnotherGroups` |
| A foreign backup passed if the versions that the areas had were in its archive. | A voter that is too far behind to have voted for the last version shows it. | `TestTheBackupOfAnOlderSystemIsNeverServedWithoutItsArchive` |
| A foreign backup without versions passed. | `restore` refuses it if the replica's note names another group. | `TestAnotherGroupsBackupWithoutVersionsIsRefused` |

That adds up to 3 KB to a report, and a file beside each replica's trust file. A group in which `init` was wrongly run on two lost disks now waits, where it used to copy the third.

**A third reader** ran honest groups of three processes through emptied disks and older copies on a minority, with and without a power cut, copies from before a restore, restores without the notes as on new machines,
a read-only trust folder and a moved folder. All came back. The systemd unit lets a replica write beside its trust file. One false refusal was found by reading, and fixed. After the restore of a backup without an identity,
the group drew a new one, and took an older copy of its own disk for another group's. Such a restore now keeps the identity in the replica's note
(`TestAnOlderCopyOfADiskRejoinsAfterABackupWithoutAnIdentityIsRestored`). On a machine without a note it still draws a new one, and such a copy then waits to be emptied.

**The last four cases** had nothing to compare, or changed something before the comparison:

| What was left | Fix | Test |
|---|---|---|
| Another system's backup passed if this system had no version, or on a new machine if the backup had none. | Every store of every release holds its party's trust file. A backup or a disk that has none of the replica's authorities, its own or a partner's, is refused. The identity in the replica's note overrules that. | `TestAnotherSystemsBackupIsRefusedWithNoVersionToCompare`, `TestANewMachineKnowsAnotherSystemsDisk`, `TestABackupOutlivesNewAuthorities`, `test_a_system_without_versions_refuses_another_systems_backups` |
| Such a backup put its files in an empty archive. | It is refused first. One of an earlier founding has the same authorities, so files for an empty archive wait in its folder `restoring`, where they can be read, until the group is reconciled. A restore of another group's backup discards them. | `TestAnotherSystemsBackupLeavesAnEmptyArchiveEmpty`, `TestABackupsFilesEnterAnEmptyArchiveOnceTheGroupIsReconciled` |
| A shorter disk of an earlier release was replaced by a group that had been restored, or had never restarted. | Another system's shows by its authorities. For an earlier founding's, a running replica reads its landmarks again. They end at the record that a restore now leaves, so they can be held against a disk of the first generation. | `TestAShorterDiskOfAnotherGroupAndAnEarlierReleaseIsLeftAlone` |

Comparing the party's own authority alone would refuse the documented ways to change the number of replicas and to recover from a stolen key. etcd's cluster id is the generation, and so 1 in every founding.

**What that cost.** If every party in a trust file has a new authority, and the replica has no note of the backup's or the disk's identity, an administrator must create an empty note. The error says so. A start without a matching
note scans the database once more. A restore leaves one more record. Reports have the field `Forked`.
A replica of an earlier release does not look in `restoring`.

**Limits.** Areas of an earlier release send no versions to compare, and its replicas no landmarks. A restore by such a release left no record, so an earlier founding's disk without an identity then looks like the group's
own from before that restore, and is replaced as that must be, though its files are kept. A backup of an earlier founding *under the same authorities* is accepted if it contradicts no version, and
[must be](../limits-without-a-fix.md#a-backup-of-an-earlier-founding). The simulator has no authorities, so its two expected failures were of that kind. They are now
`TestABackupOfAnEarlierFoundingWithoutVersionsRecoversThem` and `TestABackupIsServedAfterEveryGroupHasBeenFoundedAgain`.

**A fourth reader** restored backups of 5489f1a, eb95a54 and e861da4 on real processes, without the notes as on new machines, and into freshly founded local clusters, one of them with three replicas for one.
A fresh cluster refuses them until its note is emptied, as the error says. That step is new, and cannot be spared, since such a cluster *is* another system. Restores needed no such step after one authority had been rotated
and retired, after both of a gateway's had, or after the coordinator had been founded again with three replicas. An area that was founded again started from its old disk.

- **A second restore deleted the files of the first.** With the archive restored from a full backup, and then the store from a later one taken `--without-archive`, the archived versions were gone, and nothing said so. Waiting files now
  stay if the new backup's store knows them, and the command says when it discards any. That costs one more pass over the backup, only while files wait
  (`test_the_archive_and_the_store_can_come_from_two_backups`, `TestASecondRestoreKeepsTheFilesOfTheGroupsFirst`).
- **Two expected failures had become tests of acceptance.** Those stay, since [the runbook](../../docs/runbook.md#something-is-wrong) promises such restores, and the simulator cannot show the refusal by authorities. But
  a trial's backup passes in the same way. The argument that nothing can tell the two apart holds, and what is left is a known issue again: `test_the_backup_of_a_trial_with_the_same_authorities_is_refused`.
- `TestAnotherSystemsBackupLeavesAnEmptyArchiveEmpty` now has the right backup restored before it expects archiving to go on. If the old disk is put back instead, the wrong files stay in `restoring`, and nothing is archived until
  that folder is removed, as `status` says. That is on purpose, since they may be those of another group that is being restored. The other changed tests are as strict as before.

**A fifth reader** took up that repair, and what had been left. The first two tests failed first.

- **A second restore still deleted the first one's files in a system that had been upgraded.** Its oldest files name no group, so they were matched by the newest archived run, which they lack if the later store is more than eight versions ahead.
  They are now known by their first run, from which the identity is made (`TestASecondRestoreKeepsTheFilesOfAnEarlierRelease`).
- **A trial's disk was destroyed by a group that an earlier release had restored.** It still cannot be told from the group's own, so the replica rejoins. But if its oldest records differ, its files are first linked into a folder `replaced-…` in `data_dir`,
  which is a data directory itself (`TestADiskThatMayBeAnotherGroupsOutlivesItsReplacement`, with a restore made as those releases made it). That costs the old state's space until somebody removes the folder.
- **That a wrong backup's files stop the archiving when the old disk is put back is no bug.** Every version stays in the store and is served, `status` names the folder, and archiving resumes once that is removed
  (`TestAWrongBackupsFilesCostADiskThatIsPutBackNothing`). The documents have always said the same of any file that is in the way. To go on would be wrong whenever the disk is the mistake, and the files are right.

**A sixth reader** checked that `TestTheStoresOfProtocolOneOpen` now gives its stores an empty `.group` file. The test was wrong without it: it put old stores under authorities that are all new, which is just what another system's disk looks like.
It asserts all that it did, but no longer shows that an upgrade needs no such step. So clusters were made and stopped by 5489f1a, with real processes: groups of three with no rotation and with every party's authority rotated and retired,
and groups of one with an area's. Each opened under this build with no new step, twice, kept its keys and committed, and `tielined restore` accepted the coordinator's backup from before the rotation.
By the code, `replaced-…` holds one state for each disk that is put back, and no start reads it. It needs hard links, and the replica waits and says why if its file system has none.

**A seventh reader** challenged the argument that a trial's backup must be accepted. It shows that the command cannot tell that from the right backup after a mistaken `init`. But the right one need not be accepted *unasked*:
by the replica's note both are another group's. So any backup whose identity is not the note's is now refused, with or without versions, and the error says which file to remove
(`test_the_backup_of_a_trial_with_the_same_authorities_is_refused`, whose case with a version was the expected failure). That costs one more step after a mistaken founding that has run, and after a wrong backup has run on a new machine.
What is left is a replica without a note (`test_a_new_machine_refuses_the_backup_of_a_trial_with_the_same_authorities`).

**Seen to fail.** Each of these parts was taken out in turn, and its test failed.

| Taken out | Test |
|---|---|
| The folder `restoring` | `TestAnotherSystemsBackupLeavesAnEmptyArchiveEmpty` |
| The move out of it | `TestABackupsFilesEnterAnEmptyArchiveOnceTheGroupIsReconciled` |
| The check before that move | `TestAWrongBackupsFilesCostADiskThatIsPutBackNothing` |
| Keeping its files at a second restore | `TestASecondRestoreKeepsTheFilesOfTheGroupsFirst` |
| The comparison of authorities | `TestANewMachineKnowsAnotherSystemsDisk`, `TestAnotherSystemsBackupIsRefusedWithNoVersionToCompare` |
| The empty note that overrules it | `TestABackupOutlivesNewAuthorities` |
| `Forked`, and the renewal of landmarks, for which the test then waits in vain | `TestAShorterDiskOfAnotherGroupAndAnEarlierReleaseIsLeftAlone` |

## Is a fix left to try?

Not for the command. A new machine has the same files and credentials whichever founding the backup is of, so it cannot refuse the one and accept the other.

**Nor for what follows.** We tried having the recovery refuse a backup with versions if an area that was not restored has none. That keeps a trial's versions out of a system without any.
But `TestABackupIsServedAfterEveryGroupHasBeenFoundedAgain` then failed: a system that had lost every disk could no longer be restored from its coordinator's backup alone. That shuts out real versions for a trial's sake, so the attempt was undone.
The areas' stores are the same in both cases. So they would be if each remembered the coordinator's founding, since in both it is the new one.
Where the system has versions, none is lost: a trial's versions contradict them, and a backup without any recovers them, and publishes nothing until its files are confirmed.

## Tests that no longer exist

- `TestABackupIsServedAfterEveryGroupHasBeenFoundedAgain` has given way to `TestABackupIsServedOnAPersonsWordAfterEveryGroupHasBeenFoundedAgain`.
- `TestABackupOfAnEarlierFoundingWithoutVersionsRecoversThem` has given way to `TestABackupOfAnEarlierFoundingWithoutVersionsRecoversThemOnAPersonsWord`.
- `test_a_new_machine_refuses_the_backup_of_a_trial_with_the_same_authorities` has given way to `test_a_new_machine_never_serves_the_backup_of_a_trial`.
- `TestADiskThatMayBeAnotherGroupsOutlivesItsReplacement`, `TestASecondRestoreKeepsTheFilesOfAnEarlierRelease`, `TestAShorterDiskOfAnotherGroupAndAnEarlierReleaseIsLeftAlone`, `TestAnEarlierReleasesArchiveAndBackupAdoptTheGroupsIdentity`, `TestDisksDifferByTheirRecordsAlone` and `TestLeadersOfTwoReleasesThatTakeTurnsLeaveEveryFileReadable` were removed in 0f62c8b0, with [one identity](../one-identity.md).
