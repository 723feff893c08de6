# H320: one failed sync at a start hung a replica for good

**Found by** an independent record of clients' requests under disk faults.

**How it showed.** The replica neither rejoined nor ended, logged nothing, and passed `/healthz`.

**Cause.** etcd's `wal.Create` returns neither a log nor an error if the sync of its folder fails, and we used that log. The panic then waited for the replica's background work, which nothing had told to end.

**Fix.** A missing log is an error, so the replica tries again. Any panic while it joins is logged, and starts it again.

**Test.** `TestAPanicWhileJoiningStartsTheReplicaAgain`. The failed sync itself needs `strace`, and was checked with the script that found it.
