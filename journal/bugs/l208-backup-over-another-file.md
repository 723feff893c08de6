# L208: a backup destroyed a file that was no backup

**Found by** an independent test of backups and full disks.

**How it showed.** `tielined backup node.json ca.key --keep 0` exited 0, and no copy of the key was left. Any `--keep` did the same after
enough backups, and another group's backup fared no better.

**Cause.** A file counted as a backup because of its name.

**Fix.** The command asks the group for its identity first, and reads FILE. It refuses anything but an empty file or a backup, and a backup with
another identity. `--keep` counts and deletes only files that have this group's identity, so what an earlier release set aside is safe too.
A backup without any identity is set aside and never deleted: to refuse it would stop a nightly job at the upgrade from eb95a54 or 5489f1a.

The identity is searched for in the stream. Opening the database, as `restore` does, needs room for a copy, and `--keep` must work on a full disk.

**Cost.** One more survey of the group. With `--keep`, each earlier backup is read as far as its identity. `--keep` deletes nothing while no replica answers.

**Tests.** `TestOnlyTheGroupsOwnBackupsMayBeDeleted`, `test_a_backup_destroys_nothing_but_the_groups_own_backups`.
The second was later seen to fail at a60cfe41. The first calls the new code.
