# L3: a backup that succeeded could not be restored

**State:** fixed.

**How it showed.** About one backup in 80 under heavy writes was refused by `restore`, after it had replaced the last good one.

**Cause.** The sender took a snapshot of the database, and then read the log from raft's newest snapshot. If etcd took one in
between, the log began after the database ended. The backup's check looked at the database alone.

**Fix.** The sender reads the log first. etcd commits its database before it moves the log's beginning, so a later database always
reaches that far, and one that has passed the log's end stands for it. A follower that is taking over its leader's database is the
one exception, and declines to send. The backup's check is now the one that a restore makes. A gap is not held against the
sender's disk, since earlier builds can send one from a sound disk.

**Tests.** `TestBackupsThatAreTakenUnderHeavyWritesCanBeRestored` has etcd take a snapshot after every four entries, and
`TestATransferWhoseLogBeginsAfterItsDatabaseIsNoBackup` covers the check. Both fail without the fix.

At 2c1d22f the same test took and restored **1,000 backups** with etcd's usual snapshots (`-backups 1000 -hasty-snapshots=false`), while four writers made 277,000
writes of 20 KB in 20 minutes. No backup failed, every one was restored, and no replica was called damaged.

**Cost.** None. Until the leader has upgraded, a backup can fail with a clear error where it was silently bad.

**A second reader** took and restored over 1,000 more with the commands `tielined backup` and `restore`, now that a backup includes the archive. They were of the coordinator and the gateways of
a local cluster, with 110 to 290 archived versions, each restored to an empty store and an empty archive. At least 443 were at 0c0c32e, and 573 with the later fixes to hung disks. Runs committed meanwhile, and
the coordinator took 25 to 60 other writes a second. A gateway did so too for about 100 of its backups. None failed, and no replica was called damaged. That load is lighter than the test's.
