# L398: a drill's backups pruned the real ones

**Found by** an independent reading of the fix for [L208](l208-backup-over-another-file.md), and then shown on a cluster.

**How it showed.** A gateway was restored from an older backup, and ran `tielined backup --keep 1` to the usual name. After three backups both of the original
group's were gone, with the only copy of a plan. A drill on a copy does that if it has the real group's job and share.

**Cause.** A backup counted as the group's own if it had its identity, which every copy has too.

**Fix.** Each backup has a label, made of the group's generation and addresses, and `--keep` counts and deletes only those with the present one. A restore begins
another generation, and a copy of the disks that runs beside the group needs other addresses. The command names each file that it spares.

To refuse the name would have stopped a nightly job after every true restore. So a drill's backup still becomes FILE, and the real one gets its dated name.
[KW10's fix](kw10-a-drills-backup.md) keeps a drill's versions from being served.

**Cost.** After a restore, a replica's move or the upgrade, up to N + 1 earlier backups stay until somebody deletes them.

**Limit.** Copied disks that run at the very same addresses, in a network of their own, have nothing that tells them from the group.

**Tests.** `test_a_restored_copy_prunes_only_its_own_backups` and `TestACopyOfTheDisksAtOtherAddressesMayDeleteNoneOfTheGroupsBackups`. Both failed first.
