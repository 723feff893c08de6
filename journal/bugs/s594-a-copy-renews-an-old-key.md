# S594: a copy's later renewal of an old key counts as the newest

**State:** fixed.

**Found by** reading, during the fixes of [S567](s567-a-renewed-old-key-passes-for-the-new-one.md) and [H591](h591-a-renewed-revoked-key-is-the-newest.md). It is older than both. The tests show it on folders, without processes.

**How it shows.** One copy of `party/` signs a new key. Another, which does not know of it, then renews the old key to at least the same generation.
After the merge, `--superseded` revokes the new key. The old one stays valid, unless it was revoked before.

**Cause.** The register is ordered by number and then by each certificate's time, and not by when each key was first certified.

**Fix.** Each certificate says when its key was granted, in microseconds, and a renewal repeats that. The register is ordered by it, so copies that know the same certificates agree on the newest key.
A grant is always later than those that the folder knows, so a clock that is put back does no harm. Certificates of earlier releases keep their order among themselves.

**Rejected.** To order by each key's first certificate would ignore a request that is signed again after another, and depends on which certificates a copy has seen.
To mark renewals in the register would miss those that a copy learns of only from the replicas.

**Cost.** One more attribute in each certificate. Between grants by copies that do not know of each other, the clocks decide. A grant by a clock that was ahead passed its time on to the holder's later ones,
which caused [S638](s638-a-wrong-clock-outlasts-its-grant.md). A renewal that an earlier release made still counts as before.

**Tests.** `test_a_live_copys_renewal_of_an_old_key_does_not_supersede_the_new_one` and `test_a_backups_renewal_of_a_revoked_key_does_not_supersede_the_new_one[0]` failed first.
`test_a_clock_that_is_put_back_does_not_make_an_old_key_the_newest` guards what was right before. See also the random histories of [S574](s574-a-copys-card-lowers-a-generation.md), half of which begin with certificates that lack the time.
