# H593: replicas that a backup has given too low a generation cannot be reached

**State:** open. No fix was tried.

**Found by** an independent test of [S567's fix](bug-s567-a-renewed-old-key-passes-for-the-new-one.md) and its companions, on real processes. It is older than those fixes.

**How it showed.** Every replica was stopped and given a new key by a backup of `party/`, without a replica's `trust.json`. Once the folder had fetched that file, it trusted no replica.

**Cause.** The file asks for a higher generation than the backup has granted. A renewal would have it, but no client can bring one to the replicas.

**Way out.** Enrol the replicas again. To avoid it, copy a replica's `trust.json` into the backup first, as the runbook says.

**Test.** `test_a_replica_is_reached_after_a_backup_has_given_it_a_lower_generation`, which is expected to fail.
