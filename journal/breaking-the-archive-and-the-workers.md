# Breaking the archive and the workers

A model that had written none of it tested [the replicas' own files](old-versions-as-files.md) and [the cheaper workers](the-cost-of-a-second.md) as an operator would.
Each cluster had three replicas in each group, two tiny areas and 4 to 36 versions, mostly with `keep` at 1. Every schedule, plan and run was read before the faults,
and compared afterwards at each replica. Each case was tried once at the coordinator and once at a gateway, unless it says otherwise.

## What broke

| Fault | Cause | Now |
|---|---|---|
| **A change to a shared folder lost a version, and every status was clean.** The first replica to restart lacked one file. The others had it until their disks were replaced. | A replica copied nothing if the folder had its newest file. | Each compares all of its files, once after each start. |
| A replica that was given another group's folder copied its files there, private plans too. | Only the moving of a version checked whose the folder is. | The copying checks too. |
| Once `lost-through-N` existed, a replica that lost an earlier file called itself whole until it restarted or somebody read that file. | The scrub took the mark for all files up to N. | It asks the others first. |
| With one replica paused, a backup waited 3 s for each version without a plan. One restore under a standing vote left 96 void numbers. | Each absent plan was asked of every member. | A silent member is asked only for files that must exist. With five such versions, 23 s became 11 s. With two replicas paused, 48 s became 23 s. |

The second and third were found by reading, and shown by their tests. Never asking for a file that its version does not list would have been simpler for the fourth.
But a restored backup of an older release can have a version's file from before its plan was written, and then lists too little.

## What held

| Promise | What was tried |
|---|---|
| Archived versions read as before. | With `keep` at 1 and at its default. Also `trace`, `follow`, `diff`, `report`, `runs`, `answered` and a repeated `--key`. |
| An old disk gives no old answer. | A cleanly stopped copy was put back beside a lagging replica, with the only current one down. The group waited. At the coordinator, the current one was also killed at six moments within 2 s of the copy's start. |
| Disks are refilled. | All three were emptied in turn. A second was emptied 1.2 s after the first, whose few files had already come back. A leader was replaced at another address during runs. |
| Damage is repaired or reported. | Files were deleted, emptied, cut short and flipped, on one and on two replicas. With all three harmed, reads and backups failed and `party status` exited with 4, until one copy was put back. |
| Backups are whole. | Two that were taken while versions moved were restored with every disk lost. So were a backup of a restored group, of the last good disk, and of the store that a restore had replaced. Only what [the guarantees](../docs/guarantees.md#after-a-restore) allow was lost. |
| The folder can be changed. | To a shared one, and back by a restore. |
| Stores of 01ec76e4 open whole. | A coordinator without an archive, a gateway with a shared one, and both of their backups restored to own files. |
| An area can be absent for longer than `keep`. | For four versions, and then it returned while a coordinator's disk was refilled. |
| A run survives its workers' faults. | A gateway's leader was paused and killed in mid-run. The template was killed, stopped and interrupted, with its solver killed. The worker's certificate was renewed. Every result passed the audit. |
| A worker keeps to its gateway. | Six proxy variables named a local listener, which got no connection. A revoked worker did no job. |
| No process is left. | After `down` with a stopped template, and after killing a worker whose children were stopped. |

Not tried: a second disk lost in the middle of a long refill, power cuts, full disks, groups of five, and files of full size.

## The fault run

`make faults-archive` ran once, and **failed**: 52 versions, 19 faults, and every promise kept but *prompt*. One run was refused 2.19 s after its deadline, where 2 s are allowed.
Five of the clusters above were then on the same four cores. Their `nice` had no effect, since each node has a session of its own, and the kernel shared the cores by session.
The coordinator's median for other calls was 8 to 31 ms before the last of them started, and 0.24 to 0.73 s in the half minute around that refusal.
That points to the load, but the run was not repeated on quiet cores.

## The long runs afterwards

Each ran once, unchanged, on cores of its own. `faults-archive` and `faults-restores` kept every promise at ae23ac31, on four cores. So did `faults-day` and `faults-loops` at ce697f29, on eight and nine.
