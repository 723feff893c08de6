# L1: An archive that is not shared lost versions

**State:** fixed.

**How it showed.** With an empty mount point on each machine, the leader moved old versions to its own disk and deleted them from the store. Losing that one machine lost them.

**Cause.** The leader read back only what it had written itself.

**Fix.** Before a version is deleted, the leader asks the other replicas over the peer port to read its files from their own folders. A majority must find the same
fingerprint. That covers a random serial in each file's header, since otherwise two leaders in turn could each write a copy to their own disk and then confirm one another.
Every replica also looks at its folder every 5 s. What is wrong shows in the log, in `tieline status`, on the page and in `tieline_archive_failing`.

**Tests.** `TestAVersionLeavesTheStoreOnlyForAFolderThatTheReplicasShare`, `TestLeadersThatTakeTurnsDoNotMakeTheirOwnDisksPassForASharedFolder`.

**Cost.** One call to each other replica for each archived version, outside any run. `StoreHealth` has a new field. During an upgrade a new leader archives nothing, and warns, until
a majority has the new release, and a leader of the old release still has the bug.

**A second reader** ran a coordinator and a gateway of three processes each through folders that were unshared under each leader in turn, shared by two, shared, unmounted, swapped between the groups, and
damaged in the newest file. A version left the store only while a majority shared the right folder, `status` named each fault, every run committed, and all ten versions were readable at the end. An unwritable folder was not
tried, since the trial ran as root. The changed tests are as strict as before.

A group of one is its own majority. It now refuses a folder under a mount point that `/etc/fstab` lists, and that is on its parent's device (`TestAMountPointWithoutItsFileSystemIsNoArchive`). Without that entry, and
before the first move, the folder is just what a new archive looks like, and such a group must archive to one. The spares below cover that case.
Damage to an older file shows only when it is read or backed up.

**A third reader** made the archives of three groups of three processes read-only, and then put a mount that never answers over them. Runs went on through a failover, a restart of every node and a restore of each kind of
group with `--without-archive`. `status` named both faults, and after the restores every version was readable once the mount was gone. The kernel can keep a killed replica, with its port, for as long as one of its threads waits in such a mount.
The check of `/etc/fstab` refused a folder with a mount of its own below a listed point that had none. That is fixed: `TestAFolderWithAMountOfItsOwnNeedsNoneAboveIt`.

**Spares, for a group of one.** An empty mount point that no table lists, and a new local folder, are the same directory on the same disk. They differ only in whether somebody will mount a share there later. So no
rule can refuse one and archive to the other, and a marker made at enrolment would be written to either. What can be prevented is the loss. Before a version leaves the store, its files get a second name
beside `data_dir`, unless the folder is the root of another file system than `data_dir`'s, or on a network one. The first move after each start does the same for the files that were there already. A file that the store says it has archived, and that the
folder lacks, is read from there, also for a backup. Nothing more is moved until the spares have been copied into the folder, as `status` says, because the new mount may be the wrong one.
The versions are then exactly as durable as they were in the store. `TestAGroupOfOneLosesNothingToAnEmptyMountPoint` and `TestAVersionWithoutASpareStaysInTheStore` show it.
So did a real cluster of 5489f1a after an upgrade, with a tmpfs mounted over its archive. A container whose host lacks the mount is covered if its `data_dir` is on the same disk of that host (`TestSparesAcrossTwoFileSystems`).

That costs a hard link for each file. If the folder is on another local mount than `data_dir`, as it is under the systemd unit, it costs a copy: about 3 GB a year at a large coordinator. Deleting
archived files no longer frees their space unless the spares go too.

**A fourth reader** found two faults in the spares, and fixed them.

- **Copies could fill the store's disk.** With 750 MB of earlier files on one disk and `data_dir` on another of 700 MB, the first move copied until the disk was full. Backups then failed, and the coordinator could not restart.
  Copies are now counted first, and leave three times the size of `data_dir` free. A new version without room for its spare stays in the store. Earlier files that would take over half of the room get none, which the log says, since they have left
  the store already and stopping would not protect them (`TestSparesLeaveTheStoreItsRoom`).
- **A damaged file replaced its good spare** after the next start, as it would after a copy into the mounted folder that was cut short. The spare now stays, and any other is replaced in one step (`TestADamagedFileNeverReplacesItsSpare`).

The spares could also make up for files that a restore had failed to put back, so the tests of restores now remove them first. The test that replaced the expected failure asks for something else, that nothing is lost, and is strict about that.

**A fifth reader** read those two repairs, and found no fault. But the files of a restore, or of an earlier release, got their spares only at the next move, and a mount before that hid them. They now get them as soon as the group is
reconciled and the folder is known to be its own (`TestARestoresFilesGetTheirSparesAtOnce`, which failed first, and `TestAnotherGroupsFolderNeverReplacesTheSpares`). Until then they get none, since a wrong backup's must not replace good ones, and the backup still has them.

**Seen to fail.** The tests of the spares use new internals, so each part of the fix was taken out in turn. `TestAVersionWithoutASpareStaysInTheStore` failed without the spare before a move,
`TestAGroupOfOneLosesNothingToAnEmptyMountPoint` without the reading of spares, `TestSparesAcrossTwoFileSystems` without the rule for containers, `TestSparesLeaveTheStoreItsRoom` without the count of the room,
and `TestAnotherGroupsFolderNeverReplacesTheSpares` without the check of the folder.
