# H591: a backup's renewal of a revoked key counted as the replica's newest

**State:** fixed.

**Found by** an independent test of [S567's fix](s567-a-renewed-old-key-passes-for-the-new-one.md) and its companions, on real processes. The fix of S567 had caused it.

**How it showed.** A replica had been renewed and given a new key since the backup of `party/`. The backup renewed it while no replica answered.
Afterwards `renew` called the replica revoked, and `--superseded` revoked its only valid key.

**Cause.** A certificate from another copy could not pass any later certificate of another key, not even the renewal of an older one.

**Fix.** Only a key that was first certified later holds it back. [S594](s594-a-copy-renews-an-old-key.md) was what remained.

**Rejected.** To skip revoked certificates when choosing the newest would renew a replaced key whose successor was revoked with its machine.

**Cost.** None is known.

**Test.** `test_a_backups_renewal_of_a_revoked_key_does_not_supersede_the_new_one[1]`.
