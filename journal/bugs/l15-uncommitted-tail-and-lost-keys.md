# L15: A restore could commit a decision that never was, and forget a key

**State:** fixed, for the first version by [the commit certificate](../commit-certificate.md). What follows is the history before that.

**How it showed.** In the simulator, a backup had a decision that never reached a majority, and the run was then cancelled. The restored coordinator served it as a version that no area had, or had with other flows.
Separately, the key of a version newer than the backup published a second time.

**Cause.** A backup keeps its log's tail, since without a leader that may hold acknowledged writes. And the areas knew nothing of keys.

**Fix.** If the areas share the backup's previous version, and every member that kept its disks has another latest version, or has neither it nor a plan for it, the recovery withdraws that version and opens its run again.
Each version now carries its *origin* to the areas: a digest of its key, its first open period and its times. The recovery rebuilds the run from that.

**Tests.** `TestADecisionThatWasOnlyInTheBackupsLogIsWithdrawn`, `TestARestoredCoordinatorKnowsTheKeysAndTimesOfItsVersions`.

**Cost.** `Version.origin` crosses the border, with nothing that an operator cannot read in the run. Versions that an earlier release committed have none, so their keys are still lost. If the uncommitted decision is
that of version 1, the areas cannot show that the backup is this system's: see [below](#the-first-version).

**A second reader** read the recovery and reran its tests, and found one gap in the comparison, which is under [L4](l4-group-identity.md).

**A third reader** gave the same key again after each of the four restores under [L13](l13-void-acknowledged-version.md), and got the committed run. No uncommitted tail was made with real processes.

## One area could erase or forge an origin

`make fuzz` found that the restore kept no origin if the areas disagreed, so one liar could have a key forgotten. An area that alone had heard of a version could also give it any origin, or none.

**Fix.** Two origins for one version are now a contradiction like any other, and the coordinator waits. That needs nothing new from the areas, so it also protects the versions that are already stored.
For the lone witness, the seal would not do, because the time of the decision is not known when the areas prepare. So each proposal has an Ed25519 key pair of its own. The areas store the public key with their plans,
and the version has the signature of its origin (`publish/signature.go`). A gateway checks it too, before it installs a version on one replica's word.

**Tests.** `TestOneAreaCannotEraseOrForgeTheOriginOfAVersion` failed in 10 of its 15 cases before. `TestAnAreaTakesOnlyTheSignedOriginOnOneReplicasWord` is for the gateway, and `FuzzRecollections` has two more seeds.

**Cost.** About 35 bytes more in a `Prepare` and 70 in a version. Both come from the coordinator, and so reveal nothing of an area. The stored proposal has a new key once more, so a leader of an earlier build
has the areas prepare again. A lone witness can be checked only for a version that this build proposed, and by a gateway of this build. An area can still invent an origin for a version of protocol 3, which never had one.

Afterwards the input that `make fuzz` had found passed, and a minute of each of the eight Go targets found nothing.

**A fourth reader** found that the wait [blamed the wrong area](l18-wrong-area-blamed.md), and ran mixed builds with real processes. Clusters of three replicas were upgraded from 5489f1a and from e861da4 one replica at a time,
during runs and reads of the latest version, with restores of a gateway and of the coordinator in between. No read went backwards, every run committed, and the keys that were given again found their versions.
A coordinator of either build was also made to exit between storing a proposal and deciding. This build then committed that run, and recovered it and its key in a restore. So did e861da4 with a proposal of this build.
The changed tests are as strict as before. The study files' fuzzer found nothing in 6,000 examples for each test.

## The first version

A backup that ends in a decision for version 1 which never reached a majority was taken for another group's. The areas' recollections are the same for both: they know nothing of the backup's only version.

We first tried withdrawing that decision without a version in common. The restore still did not finish, and `TestTheBackupOfAnotherSystemIsNeverServed` failed, so that was not kept.

**Fix.** `restore` now vouches for a backup that has the identity in [the replica's note](l4-group-identity.md), and whose database has no version, so that any decision is only in its log. It says so in the value of the key that marks a restore.
The recovery then withdraws version 1 on the same evidence as any other, and deletes the counter of versions, since a counter at zero must be absent.

**Tests.** `TestTheGroupsOwnFirstDecisionIsWithdrawnOnlyIfItNeverCommitted` failed in three of its four cases before. `TestARestoreVouchesOnlyForItsOwnGroupsBackupWithoutACommittedVersion` is for the command. No uncommitted tail was made with real processes.

**Cost.** One more pass over the backup's database. A leader of an earlier build ignores the value, and refuses as before. A backup whose database has a version is judged as before, whoever's it is.
A replica that has run with a trial's backup notes the trial's identity. If that backup caught its first decision in the log and is restored there again, it passes for the trial's backup of a moment earlier, which has no version and is accepted under L4.

**What is left** is a replica without a note, such as a new machine. No version is lost, but the grid and the scenarios must come from another backup, or be loaded again.
`TestABackupWithAFirstDecisionThatNeverCommittedCanBeRestored` is expected to fail. To vouch there would let in a trial's backup that is refused now.

**A second reader** tried to have a confirmed version 1 withdrawn from a backup that is vouched for. In the simulator each of three areas kept its store, had a new one, or was restored from before or after the version. The run stayed committed in all 64 cases.
The trial's backup that is restored twice was left as it is. Its decision is withdrawn and never served, and nothing is published until the files are confirmed. To note no identity until a restore is reconciled would close it, but would leave the next restore with no note to check.

## Tests that no longer exist

- `TestABackupWithAFirstDecisionThatNeverCommittedCanBeRestored` and `TestAnAreaTakesOnlyTheSignedOriginOnOneReplicasWord` were removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
- `TestARestoreVouchesOnlyForItsOwnGroupsBackupWithoutACommittedVersion` was removed in 0f62c8b0, with [one identity](../one-identity.md).
