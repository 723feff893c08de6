# H517: a replica that was enrolled after a blind move was not renewed

**State:** fixed.

**Found by** an independent test of [S493's fix](s493-a-blind-revocation.md), which had caused it.

**How it showed.** `party renew` left the new replica out, and by name said that it had been revoked.

**Cause.** The backup had numbered its certificate below the old machine's, and the highest number counts as the newest.

**Fix.** The late revocation renews such a key at once, which gives it the highest number.

**Test.** `test_a_key_that_a_late_revocation_spares_can_be_renewed`
