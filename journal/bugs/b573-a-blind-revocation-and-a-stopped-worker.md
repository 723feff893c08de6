# B573: finishing a blind `--superseded` revoked a stopped worker's only key

**State:** fixed.

**Found by** an independent test of [H547's fix](h547-a-blind-revocation-and-a-stopped-replica.md), on real processes.

**How it showed.** A stopped worker had not accepted its grant. `party status` finished the revocation, and revoked the key that the worker still had.

**Cause.** The revocation waited for silent replicas, but not for workers, which may be as slow to connect.

**Fix.** It waits for both alike.

**Cost.** The older key stays valid until the new one is seen, or the command is repeated. [`party status` warns meanwhile](s568-a-waiting-revocation-is-reported-as-stored.md).

**Test.** `test_a_blind_revocation_waits_for_a_stopped_worker_to_take_up_its_new_key`.
