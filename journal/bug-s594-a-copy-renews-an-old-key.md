# S594: a copy's later renewal of an old key counts as the newest

**State:** open. No fix was tried.

**Found by** reading, during the fixes of [S567](bug-s567-a-renewed-old-key-passes-for-the-new-one.md) and [H591](bug-h591-a-renewed-revoked-key-is-the-newest.md). It is older than both. The tests show it on folders, without processes.

**How it shows.** One copy of `party/` signs a new key. Another, which does not know of it, then renews the old key to at least the same generation.
After the merge, `--superseded` revokes the new key. The old one stays valid, unless it was revoked before.

**Cause.** The register is ordered by number and then by each certificate's time, and not by when each key was first certified.

**Way out.** Revoke the holder by name, and enrol it again.

**Tests.** `test_a_live_copys_renewal_of_an_old_key_does_not_supersede_the_new_one` and `test_a_backups_renewal_of_a_revoked_key_does_not_supersede_the_new_one[0]`, which are expected to fail.
