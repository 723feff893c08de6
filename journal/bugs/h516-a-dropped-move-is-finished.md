# H516: a blind move that had been dropped still revoked its replica

**State:** fixed.

**Found by** an independent test of [S493's fix](s493-a-blind-revocation.md), which had caused it.

**How it showed.** An unstored `move` was discarded by copying a replica's `trust.json` into the folder. The next `party status` revoked that replica.

**Cause.** The note of the revocation outlived the trust file that had it.

**Fix.** The note names that file, and is dropped with a warning unless the folder's descends from it.

**Test.** `test_a_blind_revocation_goes_with_its_trust_file`
