# KS5: stores are not encrypted (open)

**Found by** a review of the limits that the manual only stated.

**How it showed.** A backup has an area's files in plain text, and the coordinator's has its signing key.

**Cause.** They are copies of the database.

**Why it stays.** A key protects something only if the thief lacks it, and loses nothing only if the operator still has it. No key that exists today does both.

| Key | For a store | For a backup |
|---|---|---|
| One in the replica's folder | It is stolen with the disk. | It is lost with the disks, which is when a backup is needed. |
| One that the other replicas hold | A whole group, or a group of one, could not restart. | The same as above. |
| The party's authority | No replica could restart without a person. | The runbook restores after the authority is lost, stolen or retired. |
| Another party's | That party could read it, and a cut-off area could not restart. | That party could read it, or refuse. |

So it takes a further secret that the operator keeps, and gives at each restore or start. That is a new feature, and as a default it would break every unattended backup and restart.
Backups have since been [encrypted to several of these keys at once](../backup-keys.md). For stores, encrypt the volumes.

**Test.** `TestAStoreCannotBeReadWithoutAKey` is expected to fail.
