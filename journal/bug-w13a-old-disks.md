# W13a: an old version was served from a disk that was damaged after its inspection, or old

**State:** partly fixed. A coordinator of one on a disk from before version 1 believes an area that has no version either.

**How it showed.** A bit of the key `latest` flipped while its replica waited to rejoin. The replica then answered that there was no version.

**Cause.** etcd builds its index of keys from the file as it opens it, and every later read is checked against that index. Nothing checked the index.

**Fix.** A database is [rebuilt and inspected](bug-l5-damage-spread.md) just before it is opened, with a manifest of all its records. Once etcd has loaded it,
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
  (`TestALoneCoordinatorNoticesADiskFromBeforeItsFirstStart`). One that has seen no run is enough, unless another knows better.

**Cost.** A new coordinator of one that has admitted an area lists no runs until a gateway is up.

**A fourth reader** ran a coordinator of one with real processes. Its refusals named the version in force while one of two areas was paused, also after a restart. But its first question had cost every gateway
the right to say alone that there is no version yet, which an area that has joined the first run had before. An area that has seen no run and no epoch after the first now keeps that right
(`TestAFounderAnswersAloneThoughANewCoordinatorOfOneHasAskedIt`). A refusal's `latest_version` is still null while no area has confirmed the disk, since a good disk and an old one then look the same.

**What is left.** If a coordinator of one is back on a disk from before version 1, and the first area to reply has lost its store too, or has never had a version, the coordinator says that there is no version.
It sees just what a new one sees while an area has yet to start. `TestALoneCoordinatorOnItsFirstDiskDoesNotBelieveAnAreaThatHasLostItsOwn` shows it. A fifth reader tried waiting for every area, with real processes.
A new system with one area paused could then not say that it had no version, and the gap stayed: once a run was submitted, the one area that had joined it confirmed the disk alone, as a blank store would.
To refuse that too would take the version from every refusal before version 1 while an area is away. That was not tried.
