# A load that undoes nothing

The guesses for a folder without a record have since been replaced: see [what a folder descends from](what-a-folder-descends-from.md).

## The problem

An operator's `load`, which the runbook prescribes for accepting a tie, put the folder's area file back over a confirmed
`revise`. In the case that showed it, the forecast was 400 MW, the plan served 100, and no copy was kept (L101). The same
load deleted every scenario that its folder lacked, whoever had stored it, and a dispatcher's put back an older grid.

Only a local cluster knew better, from four files of digests beside it, the times of inodes, and two marks on each patch
at the gateway. That was 642 lines of Python, and it still replaced a revision whenever the study's file had changed too.

The cause: `load` compared two things, the folder and the service, where it needs three. The third is what this folder had
when it was last loaded.

## Where to keep the third

These were weighed by their cases, and only the last was built.

| Option | Gains | Loses |
|---|---|---|
| A file in the study's folder | A copy of the folder knows its ancestor. | It fails on a read-only folder, and `up` would dirty a checkout. It cannot be written together with the change. After a restore or a new store it says "unchanged" of a file that the service has lost, so each needs a rule of its own. |
| A file beside the credentials | Nothing is written to the study. | The same after a restore, and a second machine knows nothing. |
| No record of folders, only the digests that were ever loaded | No state outside the store. | It cannot tell an edit of a stale copy from an edit of the latest, so it undoes a colleague's load. |
| **A record for each folder in the group's store** | It is written in the change's own transaction, and a restore takes it back together with the files. So interruptions, restores and new stores need no rule. | A copy of a folder has no record. |

For a folder without a record, the store also keeps the last 100 sources of each part. To stop at every difference would
be the simplest rule, but it breaks two ordinary habits: a dispatcher's first folder of public files on a local cluster,
and a new folder for each day. So two cases go on: the part has only ever had one content, so any copy descends from it;
or the same credentials folder on the same machine made the load that is replaced. **The second is a judgement.** One person
who edits two fresh copies on one machine, and loads both, replaces their own first load.

A store from before has no records. A part that equals the folder's is adopted. Any other stops the load once, except that a
local cluster's old digest can show that the study is unchanged.

## All or nothing (B67), and patches instead of grids (H102)

The file, the patches and the accepted ties were separate calls. They are now one call and one write. A write holds 16 MiB,
and one patch may take 5, so patches beyond the first MiB are staged under their digests, and the write stores only those keys.
A run reads the file and the key at one instant, and what is staged never changes.

Each scenario used to send its whole patched grid to be accepted: 0.7 MB at 150 ties and 192 periods, so a hundred passed the
64 MiB of a call. The gateway now gets the area's own ties once and applies each patch itself. It stores a scenario's limits
only if they differ from the grid's. Otherwise a colleague's scenario would go on accepting limits that the grid had withdrawn.

On three cores shared by 61 replicas, 60 areas with 150 ties, 192 periods and 120 scenarios took 3.5 s to read, 56 s to load
for the first time, and 3.5 s to load again unchanged (one run).

## What it costs

- A local `load` after a dispatcher's, or after a `revise` and an edit of the same file, now needs `--replace`.
- A change of the machine's name makes every folder a new one.
- Each load sends and digests the area's file twice, once to ask and once to load.

## A second reader

Two ordinary sequences undid a confirmed load in silence, both on real processes:

- After an upgrade, the adopted file counted as the only one ever loaded, so a colleague's older copy replaced it.
  Its history now begins with an unknown source.
- Two people with the runbook's one `party/` folder each edited a fresh copy, and the second put the first's field back.
  To stop at every new folder would end the folder for each day. To stop if any field has an earlier value would too, since
  some unit is always as it once was. So a new folder stops if *every* field that the last load changed is back at an earlier
  value. That also catches a copy from before the last 100 sources. Two edits of the same field, or of one scenario, still cannot
  be told from two days.

A fresh copy also brings back a scenario that another folder's load deleted. That loses nothing, and the manual now says so.

These found nothing: two loads at once (6 times), a load beside a `revise` (6), a load killed at a random moment (6), the gateway's leader
killed during a load (6), a moved folder, an area that joins or leaves beside a revision, an outage of a unit that the folder drops,
clusters of eb95a54 and 5489f1a with a revision, and an area `zürich` enrolled by the runbook's commands (without systemd).
The chains now load an old folder over a revised forecast, and eight that can draw that event passed.

Of the changed tests, those removed from `test_loading.py` and `test_late_copies.py` tested only what was deleted, and B67's is stricter.
`test_acceptance.py` had loosened a set of accepted scenarios to a superset, and is exact again.
