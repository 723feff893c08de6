# W13a: an old version was served from a disk that was damaged after its inspection, or old

**State:** fixed. The last case went with [the mark of a new coordinator](../one-identity.md#the-mark-of-a-new-coordinator), which `TestALoneCoordinatorThatReturnsToItsFirstMachineDoesNotSayThatThereIsNoVersion` checks. What follows is the history before that.

**How it showed.** A bit of the key `latest` flipped while its replica waited to rejoin. The replica then answered that there was no version.

**Cause.** etcd builds its index of keys from the file as it opens it, and every later read is checked against that index. Nothing checked the index.

**Fix.** A database is [rebuilt and inspected](l5-damage-spread.md) just before it is opened, with a manifest of all its records. Once etcd has loaded it,
and before it starts, the index and the last applied entry are compared with that manifest. So it is with a leader's snapshot.

**Tests.** `TestAKeyThatFlipsWhileItsMemberWaitsIsNeverServed` and `TestAKeyThatFlipsBetweenInspectionAndOpeningIsFound` fail without the fix.

**Cost.** One pass over the keys in memory at each start.

## A group of one on an older copy of its disk

It has no other member to ask, so it served its old version as the latest. It now asks another group after each start, and remembers the answer only in memory.

- **A gateway** does not answer alone until it has caught up with the coordinator, and until the runs that were open then are over. It may have forgotten a
  plan that it prepared for one of them (`publish/doubt.go`).
- **A coordinator** sends the areas the question of a restore. It names the latest version, or denies that a number exists, once one area of that
  version has nothing later, installed or prepared, or once all of them have installed nothing later (`coordinatorserver/doubt.go`). On an old disk that
  never happens, and its error says to restore it. Earlier gateways answer that question too.

`TestALoneGatewayOnAnOldDiskDoesNotServeAnOldVersionAsTheLatest` and `TestALoneCoordinatorOnAnOldDiskDoesNotServeAnOldVersionAsTheLatest` fail without the fix.

**Cost.** A gateway of one that restarts while the coordinator is away, or a coordinator of one while every area is, serves versions by number only.

**A second reader** held back the rest of what names the newest version or run, or denies one: the page's overview and detail, and the lists of runs and of versions.
`TestALoneCoordinatorOnAnOldDiskDoesNotListItsPastAsThePresent` fails without that. So these too wait for one area after a start. On a local cluster of groups of one, a gateway that restarted
without the coordinator still served schedules and plans by number, its status and its file, and took a change. A coordinator that restarted without any area served its status, health and timetable,
took a change, and refused a run with exit status 3. Each named the latest version again once one other group was back.

**A third reader** found two things left, which are now fixed. Both tests failed first.

- A refusal named the disk's version. It must be readable while every area is away, so it is not withheld. It waits up to 2.5 s for an area, and is then marked
  `latest_version_unconfirmed`. The command line and the Python API then name no version (`TestARefusalOnAnOldDiskDoesNotNameAnOldVersionAsTheLatest`).
  The number stays in the message, since an earlier client would take its absence to mean that there is no version.
- A copy from before the first start was taken for a new founding. The two are the same, so a new coordinator of one now asks the areas too
  (`TestALoneCoordinatorNoticesADiskFromBeforeItsFirstStart`).

**A fourth reader** ran a coordinator of one with real processes. Its refusals named the version in force while one of two areas was paused, also after a restart. But its first question had cost every gateway
the right to say alone that there is no version yet, which an area that has joined the first run had before. An area that has seen no run and no epoch after the first now keeps that right
(`TestAFounderAnswersAloneThoughANewCoordinatorOfOneHasAskedIt`). That test was later seen to fail with the fix taken out, and so was `TestOnlyAQuestionOfTheFirstEpochLetsAnAreaBecomeAFounder`, for the gateway's part. A refusal's `latest_version` is still null while no area has confirmed the disk, since a good disk and an old one then look the same.

That null is a cost to the command line's contract, which has a number there. It needs a coordinator of one whose disk the areas have not confirmed since it started. A mark outside `data_dir` would not give the number back,
since a machine's snapshot takes the mark back too, and the number would then be false.

## A disk from before version 1

The coordinator still said that there was no version if the first area to reply had lost its store too, or had never had a version. It sees just what a new one sees while an area has yet to start, so it cannot be sure in either case.
A first attempt only waited for every area, and failed: once a run was submitted, the area that had joined it confirmed the disk alone. The fix has four parts, and a test failed with each taken out.

- An area that has seen no run is no witness. Only all of them together are.
- Orders say that the disk is `unconfirmed`, and such a run makes no area a founder. So a founder's word is sound, and is still enough after a restart.
- Replies to inquiries say so too. A gateway that cannot answer alone then gives versions by number only. It used to repeat the old disk's version, whatever its number.
- Nor does it drop a prepared plan on such a reply. By the old disk's word that an unknown run was over, it would have lost its vote, and then confirmed that very disk, though an absent area had the version.

**Tests.** `TestALoneCoordinatorOnItsFirstDiskDoesNotBelieveAnAreaThatHasLostItsOwn`, `TestAnAreaKeepsItsVoteUntilTheCoordinatorsDiskIsConfirmed` and `TestAnUnconfirmedCoordinatorGivesANewAreaVersionsByNumberOnly`.
`TestANewLoneCoordinatorKnowsThatItHasNoVersionThoughAnAreaHasSinceGone` shows what a new system keeps. A test which asserted that one blank area is enough encoded the bug, and was replaced.

**Cost.** Only a coordinator of one pays. After a restart, until every admitted area has been up, or one that joined an earlier run, a system without a version does not say so, its page has no overview, and its refusals name no version.
Files can be loaded, and runs submitted and followed. After a restart at which every area that is up has a vote outstanding, it waits for the others, or for the next version. `Order` and `Decisions` each have a new flag,
which gateways of earlier builds ignore.

**A second reader** found that a new system paid that cost too. With one area admitted and never started, it gave no schedule, listed no runs and put no number in a refusal, for as long as that lasted.

- A store that has never been led, on a machine without [the group's note](l4-group-identity.md), is in its first life. An older copy of `data_dir` finds the note. Such a coordinator hears the areas that attend within a second,
  and has no version unless one of them objects (`TestANewLoneCoordinatorDoesNotWaitForAnAreaThatHasNeverStarted`). The tests of older disks pass unchanged.
- After a restart it lists its runs if it has no version, some area has replied, and none objects. Their refusals are marked as unconfirmed
  (`TestALoneCoordinatorWithoutAVersionListsItsRunsThoughAnAreaHasNeverStarted`). On a disk from before version 1 that list can lack runs, but it names no version.

Both tests failed first. With real processes and one area never started, the schedule, runs, what-ifs, runs that allow a hold, the list of runs and the status all answered, before and after a restart.
A whole machine that goes back to before its first start, or a mistaken `init`, is a new group with a new identity. It says that it has no version if every area that has one is away, as a new group of three does.
The test that replaced the one of a blank area is as strict, now that the first test above covers what it had said of a new system.

**A third reader** compared three builds with real processes, in groups of one, and found two things that had become worse.

| The coordinator's schedule, page and refusals | 5489f1a | e8838a95 | After the second reader | Now |
|---|---|---|---|---|
| First start, no area up | 0 | waits | 0 | waits |
| First start, one area never started | 0 | 0 | 0 | 0 |
| Restart before any run, one area down | 0 | 0 | waits | 0 |
| Its whole folder from before the first start, version 1 in areas that are away | **0** | waits | **0**, also once they are back | waits |

A missing note was no evidence of a new store, and the guarantee had been weakened to allow that. So `init` now leaves a mark in the machine's memory, which no copy of a disk brings back (`replica/unpublished.go`).
The mark goes before the first version is written, or when a leader finds one. `init` leaves none where the replica has run before. With the mark, at least one area must still reply, and none may object. The sentence has left the guarantee.
`TestALoneCoordinatorThatOnlyLooksNewDoesNotSayThatThereIsNoVersion` (three cases) and `TestALoneCoordinatorThatRestartsBeforeItsFirstRunDoesNotWaitForAnAreaThatIsDown` failed on the code before.
`TestALoneCoordinatorThatHasFoundAVersionOnItsDiskNoLongerCountsAsNew` failed with its check taken out. The first of them replaces a case which demanded a 0 with no area up.
The test of the list of runs now restarts without the mark, and asserts the same.

**Cost.** Without the mark, the wait for every admitted area is as above. That follows a reboot, a start more than a day after `init`, or a second founding.

**What is left.** The memory does not know of a version that was committed on another machine, or by an earlier release (`TestALoneCoordinatorThatReturnsToItsFirstMachineDoesNotSayThatThereIsNoVersion`).
It also takes a disk from before version 1, an area without a version, and the absence of all the others. At e8838a95 those three were enough. The coordinator then sees exactly what a new one sees while an area is down,
and the command line must say 0 for that one. Two more things were so at e8838a95 too, and break no promise. `init` on a new machine founds a new system, of any size, which has no version.
And the list of runs from an older disk lacks the later runs, as the guarantee says of everything that such a disk lacks. It names no version as the latest.

**A fourth reader** ran the mark with real processes. `up`, `down` and `up` again, clusters side by side, a folder that was deleted and founded again, a group of three founded over a leftover mark,
and a `/dev/shm` that was missing or read-only from the start all said version 0 at first, and those that were given a run committed it. One case failed.
If `init` had left the mark and `serve` saw `/dev/shm` read-only, the mark could not be removed, so no version could be stored and the run was refused at its deadline.
Such a process now ignores the mark, as one in another container does. `TestAMarkOfNoVersionThatCannotBeRemovedDoesNotCount` failed first, and needs the right to mount.
The mark then outlasts version 1, until a leader that can remove it finds that version. That is one more way into the case that is left, which at e8838a95 needed none.
If `/dev/shm` turns read-only under a running coordinator that has no version yet, it could store none until a restart. That is [now fixed](#a-mark-that-cannot-be-removed).

Both changed tests are accepted. The case that demanded a 0 with no area up demanded the wrong answer too, since a mistaken founding on a new machine looks the same. Its replacement failed with the demand for one reply taken out.
The test of the list of runs timed out with the list's exception taken out. It had begun to skip on a machine without `/dev/shm`, which it does not need, and no longer does.

**A fifth reader** only read the fix for a read-only `/dev/shm`, and found no fault. The narrowed skip is stricter: no assertion changed, and two tests that do not need the mark now run on any machine.
The three that still skip are those that need it. They now also skip if `/dev/shm` cannot be written. On such a machine a new coordinator waits for an area that has never started, as the documents say.

## A mark that cannot be removed

A running coordinator now holds the mark open for writing. Before its first version it makes that file non-empty, which ends the mark even if the folder has become read-only, or is hidden by another mount.
`TestAMarkOfNoVersionEndsThoughItsFolderHasBecomeReadOnly` failed first, and needs the right to mount. To let the version through and leave the mark would have been simpler, but one more way into the case that is left.
It costs one open file.

**A sixth reader** saw that test fail without the fix, read the fix, and found no fault. Nothing else was run.

## Is a fix left to try?

No. In the case that is left, the coordinator has the disk, the memory and the replies of a new one whose other area is down. It must give both the same answer, and the command line's contract demands version 0 of the new one.
The other answer was built first, as described above. It made every new system of that kind wait for all its areas, and left its refusals without a number.

## Tests that no longer exist

- `TestALoneCoordinatorThatHasFoundAVersionOnItsDiskNoLongerCountsAsNew`, `TestALoneCoordinatorThatRestartsBeforeItsFirstRunDoesNotWaitForAnAreaThatIsDown`, `TestAMarkOfNoVersionEndsThoughItsFolderHasBecomeReadOnly`, `TestAMarkOfNoVersionThatCannotBeRemovedDoesNotCount` and `TestANewLoneCoordinatorDoesNotWaitForAnAreaThatHasNeverStarted` were removed in b6596973.
