# S3: revoked workers used up their area's connections

**State:** fixed.

**How it showed.** The keys of 16 revoked workers held all of their area's connections at the coordinator. The gateway
could not get back in, and every run was refused.

**Cause.** A party's card leaves out the revocations of workers, dispatchers and readers, because they never meet
another party. But a replica's port admitted every role of every trusted party, and denied only their calls.

**Fix.** The handshake admits only those with business there: the replica's own party and, at the coordinator, the
areas' gateways and operators, whose revocations are on the card. The same hole let a revoked dispatcher or reader into
a gateway.

**Test.** `TestOnlyThoseWithBusinessAtAReplicaGetAConnection` in `internal/platform/identity`.

**Cost.** A person who dials a gateway with the coordination service's certificate now sees a broken handshake, where
there was `permission_denied`. The gateway's log gives the reason.

**A second reader** read the change and its neighbouring cases, ran its tests, and found nothing.

**A third reader** saw a running coordinator turn an area's workers away at the handshake, and found nothing.

**A last audit** dialled the coordinator with a worker's key, and a gateway with a reader's and with another area's operator's. Each was turned away.
