# S21: a revoked key could be given a new certificate

**State:** fixed.

**How it showed.** After `party revoke`, `party sign` took the holder's old request again, and said nothing. A replica shows its certificate to anybody who dials it, so the thief of its key would have been let in again.

**Cause.** A revocation names a certificate, and nothing compared a request's key with those of the revoked ones.

**Fix.** `party sign` and `party enrol` reject such a key under any name, and say how to make a new one. A request may still be signed twice, as when a grant is lost.

**Test.** `test_a_revoked_key_is_not_certified_again`, whose two cases failed first.

**Cost.** Signing reads the party's register once more. A key that was certified under two names before either was revoked must still be revoked under both.

**A second reader** found the key still rejected during a rotation. A retirement shortens only the card's list of revocations, and the check reads the party's own.
