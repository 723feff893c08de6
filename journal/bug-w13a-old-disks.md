# W13a: an old version was served from a disk that was damaged after its inspection, or old

**State:** partly fixed. On an old disk, a coordinator of one still names an old version in a refusal, and says that there is none if the disk is from before its first start.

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

**What remains.** A refusal always names the version that its coordinator has, because it must be readable while every area is away. A coordinator that is rolled back to
a copy from before its very first start cannot be told from one that was founded anew.

**A third reader** reproduced both, as the expected failures `TestARefusalOnAnOldDiskDoesNotNameAnOldVersionAsTheLatest` and
`TestALoneCoordinatorNoticesADiskFromBeforeItsFirstStart`. No fix was attempted. The first needs a way for a refusal to say that it does not know
the version. The second needs a new coordinator to wait for an area too, before it says that it has no version.
