# H547: finishing a blind `--superseded` revoked the key of a stopped replica

**State:** fixed.

**Found by** reading [S493's fix](s493-a-blind-revocation.md), and then shown on real processes.

**How it showed.** With `party/` from a backup and no replica running, a replica was granted a new key, and `revoke --superseded` was run. Two replicas came back.
`party status` then revoked the key that the third still had, since it had not accepted its grant.

**Cause.** The revocation waited only for nodes that had answered. It is finished by whichever command first reaches a majority, when a replica may merely be slow to start.

**Fix.** It also waits for a silent replica that the group has seen with an older key and never with its newest. Each command says for whom it waits.

**A second fault, met on the way.** The backup had numbered the new certificate 1, like the old one. Revoking the old one made clients ask for generation 2, which the new one lacks.
`--superseded` now never raises a replica's generation above that of the certificate that it keeps, as was already so for spared keys.

**Cost.** The older key stays valid until the new one is in use, as it does for a running replica. `revoke NAME` ends it at once.
See also [S568](s568-a-waiting-revocation-is-reported-as-stored.md) and [S569](s569-a-revoked-key-of-the-same-generation.md), which this fix caused, and [B573](b573-a-blind-revocation-and-a-stopped-worker.md).

**Tests.** `test_a_blind_revocation_waits_for_a_stopped_replica_to_take_up_its_new_key` and `test_clients_accept_the_new_key_that_an_old_copy_has_numbered_like_the_revoked_one` failed first.
