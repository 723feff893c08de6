# Power cuts, with standing votes and during the migration

## The question

Does anything acknowledged vanish in real power cuts, or in partitions between sites, with standing votes in use and during the migration
of stores that 8262d353 wrote? A backup that was reported as written counts too.

One machine cannot answer that. A killed process leaves its unsynced writes in the page cache, so the fault harness cannot tell the daemon
from one that never syncs. Power was [last cut](fault-testing.md) before the rules for rejoining changed, and before there were standing votes, the
migration, or generations of backups.

## The smallest cluster that answers it

Eight machines of two cores. A cut of one machine or of a majority needs a group on three, for the coordinator and for an area with a standing vote.
That area can be absent only if it shares no machine with the coordinator. An archive is a folder that a group shares, so one area has all its replicas on one machine.

| Site | Machines | Nodes |
|---|---|---|
| Centre | 3 | The coordinator, and the area that gives no standing vote |
| North | 3 | An area with a standing vote |
| Basin | 1 | Another, with an archive |
| | 1 | The clients and their record |

## The answer

**The daemon lost nothing that it had acknowledged. An administrator's command did:** a power cut undid a revocation. [That is fixed](#names-that-were-never-synced).

## Every run

The product was that of d001542b, on virtual machines with ext4. A cut dropped the unsynced writes to stores, archives, backups and the nodes' own folders.
The studies had three areas of ten units at most.

| Run | Faults | Work | Verdict |
|---|---|---|---|
| Standing votes, seed 49, 12 minutes | 16 cuts and 4 partitions | 198 versions, 25 of them with an absent area, and 97,629 calls | **All 27 checks kept.** |
| The control and the old build, side by side | | | Void. `spread.py` gave both the same ports. |
| Migration across the machines, 8 times | 11 cuts in 7 of them | 37 versions | Nothing differed. |
| The upgrade's fixtures, one on each machine | 18 cuts of every machine | 62 upgrades and 16 restores | All whole. Seven more were unfinished at the end. |
| `party revoke`, and then a cut | 1 cut of every machine | 4 parties without the fix, and 4 with it | **Lost in all 4 without it.** Kept in all 4 with it. |
| A day with events, seed 50, 4 minutes | 9 cuts and 1 partition | 86 versions, 294 revisions, 192 outages and 64 revoked certificates | **All 34 checks kept.** |
| `no-fsync` as a control, stopped without reading back | 1 cut of every server | 18 versions | Caught as *durable*: version 18 fell back to 1. |

Two rehearsals on one machine had failed in the scripts, before the run with standing votes started a node. The scripts were not kept, since they fit only those machines.

**Standing votes.** Four cuts took every server, one of them 3 s after a restart. Five took a whole site, two pairs a majority, and three a single machine.
The partitions cut off the north, the basin in one direction, the north with one replica of the coordinator, and every site from every other.
Eleven versions committed without both areas. During the first partition none did, because the north's vote had just been revoked, and
that revocation outlasted a cut of every server. The client revoked 17 votes, which accounts for 171 refusals.

The replicas' certificates were renewed throughout, by 147 commands, of which 12 said that the change was not yet stored. In the end `party status` passed for all three parties.

**Backups.** Each server took one about every 3 s, and noted its checksum. After the last cut of the first run, all 1,408 that had been reported were
there, and no backup was torn. Each of the 1,356 from a group with a leader had the newest version that the group had served. Of the other 52, eight lacked it, as the command had warned that they might.

**Migration across the machines.** 8262d353 ran under load until every machine lost power. Each trial began from those disks, capped at 300 operations a second.
The cuts came within about 2 s of the first start: of every server in three trials, of every server three times running in one, of a majority in two and of one machine in one.
All twelve replicas were then compared with what the old build had served: 36 versions and their plans, 60 outcomes, files, scenarios and audit logs. Version 37 had been acknowledged
after that reading, and was always the latest. The next run always made version 38, and every `before-upgrade` equalled the old disk.

**The fixtures** add rolls, archives and the two older formats. A cut cannot be timed to the millisecond, so the replicas were stopped with SIGSTOP at a line of
their logs, and the power went afterwards. They were stopped 14 times at the start, 14 after the copy, 13 while joining, 22 as a term began, 21 when some groups had
been migrated, and twice later. The restores lost power after the command had returned. Of the upgrades, 38 were from 8262d353, 11 from 5489f1a and 13 from eb95a54.
In five of the 78, the next cut came before the run that should follow had ended.

## Names that were never synced

On ext4 any `fsync` saves all earlier renames. Beside a busy replica a cut therefore cannot show that a folder was not synced. So the write paths were
also read: the migration and its copy, generations of backups, renewals, archives and their spares. Standing plans are records in the store.

| Gap | What a cut could do | Shown by |
|---|---|---|
| Python's `files.write` synced the file, but not its folder. | Undo a command's last write, such as a party's trust file. A change that had reached the replicas stayed in force there. | A real cut, in a party without replicas yet |
| `enrol accept` renamed the key without a sync. So did `up` its settings. | Leave a person's new certificate beside the old key. | The test, once the first gap was closed |
| `restore` did not sync the archive after it had made `restoring` there. | Take all the restored files, and leave the store. | The test |
| Of new folders above a `data_dir`, none was synced into its parent. | Take a whole store. | The test |

`tests/deploy/test_durability.py` runs the real commands under `strace`, and demands that each name that they leave is followed by a sync of its folder. Its four cases failed before the fix.
The cost is one more `fsync` for each file of a party or a node, and was not measured. The daemon pays only when it creates a folder.

Results from `--out` and generated studies are still not synced, since they can be had again.

## Not tried

Torn blocks, other file systems, an archive on network storage, and standing votes across a roll.
