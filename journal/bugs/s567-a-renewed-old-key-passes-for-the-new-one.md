# S567: `--superseded` revoked a replica's new key, and kept the old one

**State:** fixed.

**Found by** an independent test of [H547's fix](h547-a-blind-revocation-and-a-stopped-replica.md), on real processes.

**How it showed.** A replica had been renewed since the backup of `party/`. The backup granted it a new key, and `--superseded` revoked that key.

**Cause.** The register was ordered by generation. The backup numbered the new key 1, and then filed the old key's renewal under its stated 2.

**Fix.** A certificate from another copy never passes a key that was first certified later. That was already so for people and workers. A file's number is now only its place, and a replica's generation is read from its certificate.

**Rejected.** To order the whole register by time would let a clock that was put right revoke the newest key.

**Cost.** It caused [H591](h591-a-renewed-revoked-key-is-the-newest.md). If the other copy renews the old key after the new one was signed, the old key still counted as the newest: see [S594](s594-a-copy-renews-an-old-key.md).

**Test.** `test_the_renewal_of_an_old_key_does_not_supersede_the_new_one`.
