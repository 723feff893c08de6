# A backup never destroys an earlier one

**Problem.** `tielined backup CONFIG FILE` replaced `FILE`. If a plan had been deleted from the archive meanwhile, the last copy of it went too ([L31](bugs/l31-deleted-plan-in-a-backup.md)).
Comparing the two backups caught one case of three, and then stopped all backups until somebody moved the file.

**Cause.** Nothing shows that a later backup has all that an earlier one has. A version need not have a plan, and an area's files are simply replaced.

| Option | Why not |
|---|---|
| Compare more: open the earlier store, match versions by key | It covers plans, but not files that were replaced by mistake, nor a backup of the wrong group to the same name. |
| Refuse an existing `FILE` | It breaks every script that follows the manual. |
| Write a dated file, and make `FILE` a link to it | `mv FILE elsewhere` and `rsync` would carry off a link. A script that dates its own names would get two names for each backup. |
| Keep the last few by default | A job that runs every quarter of an hour would destroy the good one before anybody had noticed. |
| **Give the earlier file a dated name, and delete nothing unasked** | Chosen. |

None of the others was built. The new backup is written under one fixed hidden name, which is locked, so two backups to one name take turns, and the next removes what a killed one has left.
Then the earlier file gets a second name by a hard link, and the new one is renamed over the first. So `FILE` always exists and is whole. Without hard links it is missing for a moment.

**Cost.** The folder grows by a whole backup each time. The command prints how many there are, `--keep N` bounds them, and it fails before earlier backups take the room for two copies of `data_dir` that the store needs on the same disk.
No backup is exempt from that since [B551](bugs/b551-dated-backups-fill-the-disk.md). A job that never looks at the exit status will one day stop making backups, where it used to destroy them.

**Gain.** The comparison is gone, with its second pass over both files. Both cases of `test_a_backup_with_a_plan_that_the_archive_has_lost_outlives_the_next` restore the earlier backup and read the plan.

## A second reader

Real processes wrote to one name: through a link, five at once, four at once with `--keep`, and sixty times with a signal at a random moment. No earlier backup was lost. Two things were wrong.

- A killed backup left its checked copy of the store beside `data_dir`, for ever: 24 copies after those sixty. Each copy is now locked while in use, and the next check removes the others.
- A backup from a clock that was a month fast counted as the newest, so `--keep 1` kept it and deleted each later one. Those that are dated in the future now go first.

A gateway of three also took 33 revisions with 3 MiB of random bytes each, through five kills of one or all replicas, while 49 backups were taken. None failed, and the log's folder stayed under 38 MB.
