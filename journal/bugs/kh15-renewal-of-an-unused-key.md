# KH15: `party renew` certified a key that the node had never accepted

**Found by** reading the code of renewals.

**How it showed.** The node kept its old certificate until that expired.

**Cause.** A holder's newest key was taken for the one in use.

**Fix.** While the newest key is nowhere in use, the one in use is renewed too, and decides whether a renewal is due. It is certified first, so it stays superseded. A rotation does not
carry it over, since it may have been replaced for being stolen.

**Cost.** One more certificate for each such renewal.

**Test.** `test_a_renewal_is_for_the_key_in_use`
