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

**A second reader** flipped 500 random bits in and just after the headers and elements of a database's pages. Inspection refused 334, and the other 166 were rebuilt with the same records.

The reader also upgraded three groups of three from 5489f1a one node at a time under runs and reads, with archiving, and went back. That was done with normal stops, and again with kills and emptied disks. All 56
publishing runs committed, no read was stale, and each version read the same at every replica. One what-if, which had yielded to those runs, missed its deadline. Stores of eb95a54 opened after a kill, with
their archives. Its backups of a coordinator and of a gateway were restored, and a run committed after each.

With 1 GB stored, a killed follower answered again after 19.4 s, against 19.9 s at 5489f1a (`BenchmarkRestart`, medians of three, on a busy machine). So the rebuild's cost was lost in the noise of that
machine's disk. A start from the replica's own state was not timed apart.
