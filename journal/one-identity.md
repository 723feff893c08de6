# One identity for disks, backups and archives

**Problem.** Five things said which group a disk, a backup or an archived file belonged to: a random name in the store, a note beside the trust file, checksums of the oldest records (landmarks),
shared authorities, and the first run that was archived. Each had been added for [a case that the others missed](bugs/l4-group-identity.md), and two of them could *give* a store its name.
A trial's backup still passed on a new machine (L4), and a roll-back could leave a replica at odds with its own note (B75).

**Cause.** The name never left its group, so no other group could object to it. And old builds, which drew no name, had to work beside new ones.

**Now.** A group's first leader draws the name, as before. The service's identity is derived from the coordinator's, the areas store it, and a restored group is compared by it.

| Was | Is |
|---|---|
| Landmarks, the record of a fork, and `replaced-…` folders | Gone. They told apart disks without a name. The upgrade keeps a copy of each such disk before it joins, so a wrong choice among them destroys nothing. |
| The archive's first run | Files bear the party and the service. Old files are never rewritten, and are matched by the newest archived run, or by the name that the store recorded then. |
| The note, as a source: a leader took its name from it if the note was older than the last restore | A copy. A replica that joins with any other state drops the note first, so it cannot disown its disk later. A restored name is noted only once the group is reconciled. |
| Shared authorities | A check of credentials, which can only refuse. |
| Removing or emptying the note, to force a restore | `--refounded`. An empty note still means the same. |
| A mark in `/dev/shm` that a lone coordinator had never stored a version | Gone: see below. |

**What could not go.**

- *A name for each gateway's group.* A gateway that is founded twice has two logs of generation 1 in one service, with different entries at the same places. The service's identity cannot tell them apart.
- *The note.* A group whose disks are all a trial's has nothing else to go by. The areas would refuse its runs, but it would serve the trial's versions to readers, and it cannot let an area's word stop it.
- *The authorities.* We meant to delete them. But a new machine would then serve another system's whole `data_dir`, which the manual says it refuses.
- *Giving a backup without a name the noted one.* The signing key is derived from it, so the restored coordinator can then verify the newer versions.

**A wrong first design.** We meant to archive nothing until the store knows its service. A gateway learns that with its first certified version, and a full store takes no run, so it could never have made room.
Such a store now writes files that bear only the party. It does not give a version up to a file that bears a service, since it might come to have another and be unable to read it.

**Cost.** A store no longer learns the name of old files that it did not write, so each read of one also reads the newest version's file. Files without a name that wait from one restore cannot be judged by a store that is more than eight
versions ahead. They now stay, unless the second backup brings its own. Among disks that are all without a name and have the same authorities, a trial's longer log wins again at the first start, and the group's own are then in the upgrade's copies.

## The mark of a new coordinator

A coordinator of one cannot tell a new disk from a copy from before version 1. The mark let it say "no version" while an area was away, and was wrong if version 1 had been committed on another machine ([W13a](bugs/w13a-old-disks.md)).
It now always waits for every admitted area, or for one that has joined a run. `tieline up` starts them all, so this shows only if an area has never started, or is down at a restart before the first run. A refusal then names no version.
`TestALoneCoordinatorThatReturnsToItsFirstMachineDoesNotSayThatThereIsNoVersion` was the expected failure.

## Limits that stay

| Limit | Why no fix exists | Test of the documented behaviour |
|---|---|---|
| [B15](bugs/b15-three-small-gaps.md) | A worker has no port, and every address that it knows is dead. | `test_workers_follow_a_gateway_of_one_that_moves[lost]` |
| [B19](bugs/b19-dead-and-crashed.md) | The two survivors have the same disks and memory in a history in which going on loses a write, as `TestBareEtcdLosesAnAcknowledgedWrite` shows. | `TestAfterAMachinesCrashAMajorityWaitsForTheDeadMemberOrAnEmptyReplacement` |
| [H33](bugs/h33-several-archived-files-that-hang.md) | A read that hangs holds a thread, or a child process, that cannot be ended. Any bound can be reached, and none would crash the replica. | `TestTooManyFilesThatHangMakeTheOthersUnavailableUntilTheyAnswer` |

`replica/frozen.go` stays too. A page fault on a disk that hangs stops every goroutine and leaves the sockets open. Without it a caller would get no failure within the 4 s that the API promises, and systemd's watchdog cannot
close the sockets of a process that waits for a disk.

## Fault runs

Each ran once, with seed 1, on three cores of a busy machine.

| Target | Commit | Result |
|---|---|---|
| `make faults-disks` | eb87bfb3 | 61 faults and 188 versions in 14 min 39 s. Every promise was kept. |
| `make faults-archive` | Between eb87bfb3 and 168a16a1, with the latter's `--keep` | 19 faults and 57 versions in 4 min 40 s, with 213 archived in all groups. Every promise was kept. |
| `make faults-flips` | The same | Stopped after about seven minutes, since the cores were needed. No verdict. |
