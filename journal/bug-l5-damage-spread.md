# L5: one flipped bit was copied over the good disks

**State:** fixed.

**How it showed.** A bit in an entry's flags (a) or in a key of a branch page (b) passed inspection. The other replicas copied the file, and then
all three failed alike.

**Cause.** A rejoin copied pages byte for byte, changed the copy after it had been checked, and deleted the good state before opening the new.

**Fix.** etcd now opens only a database that has just been written anew, record by record, by the checker's process (`disk/rebuild.go`). That holds for a
copy from a peer, a leader's snapshot, a backup, and the replica's own file. The new file is inspected after the last change to it, and only then replaces
anything. Inspection also refuses an entry that is marked as a bucket, and a key that a look-up would not find.

**Tests.** `TestDamageToABranchIsNotPassedOn`, `TestAnEntryThatIsMarkedAsABucketFailsInspection` and
`TestAStateIsKeptIfItsReplacementIsDamagedAfterItArrived` fail without the fix.

**Cost.** Each start writes the database once more and reads it twice more. A rejoin needs room for three copies where it needed two, and a start from
the replica's own state for two where it needed one. That is within the documented allowance. The format is unchanged.
