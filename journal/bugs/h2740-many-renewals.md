# H2740: After 150 renewals a replica could be neither renewed nor enrolled

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A replica with `--days 1` had been renewed daily. `party renew` then renewed nobody, and its advice
found nothing to revoke.

**Cause.** A certificate names the last 150 generations, and only a revocation raised the one that clients ask for.

**Fix.** Once half are used up, a renewal or a grant raises it to the oldest certificate in force. If all 150 are in
force, the message now names the remedy.

**Test.** `test_expired_certificates_do_not_count_towards_a_replicas_limit`.

**Cost.** The card changes then, and must reach the partners within 75 renewals.
