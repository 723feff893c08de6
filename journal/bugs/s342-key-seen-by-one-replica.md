# S342: a restored `party/` missed a key that only a dead replica had seen

**Found by** an independent test of [the fixes to `party/`](../the-replicas-word.md), before any release had them.

**How it showed.** `revoke` exited 0, and the person's current key still worked.

**Cause.** Each replica kept its own list, and people call the first.

**Fix.** The group stores the certificates too.

**Test.** `test_a_key_that_only_a_dead_replica_has_seen_is_revoked`.
