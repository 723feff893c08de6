# KS5: stores and backups are not encrypted (open)

**Found by** a review of the limits that the manual only stated.

**How it showed.** A backup has an area's files in plain text, and the coordinator's has its signing key.

**Cause.** They are copies of the database.

**Fix.** Not tried, because each default that we could think of loses data or protects nothing. A replica restarts by itself, from its folder alone, so a key for its store would lie
beside the store. A backup could be encrypted to the party's authority. But then the loss of `party/` with the disks would lose everything, and retiring an authority would make
its backups unreadable. A key of the operator's own would work for backups, as a new option.

**Test.** `TestABackupCannotBeReadWithoutAKey` is expected to fail.
