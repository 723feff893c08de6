# H593: replicas that a backup has given too low a generation cannot be reached

**State:** fixed.

**Found by** an independent test of [S567's fix](s567-a-renewed-old-key-passes-for-the-new-one.md) and its companions, on real processes. It is older than those fixes.

**How it showed.** Every replica was stopped and given a new key by a backup of `party/`, without a replica's `trust.json`. Once the folder had fetched that file, it trusted no replica.

**Cause.** The file asks for a higher generation than the backup has granted. A renewal would have it, but no client can bring one to the replicas.

**Fix.** That of [H595](h595-a-copys-card-raises-a-generation.md): clients and workers ask for the certificate by its serial number.

**Cost.** Until then, each client's first call takes two more handshakes.

**Tests.** `test_a_replica_is_reached_after_a_backup_has_given_it_a_lower_generation` and `test_a_worker_reaches_a_gateway_to_which_a_backup_has_given_a_lower_generation` failed first.
