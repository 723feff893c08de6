# H595: a copy's card that is not admitted cuts an area's clients off

**State:** fixed.

**Found by** an independent test of [S570's fix](s570-taken-revocations-miss-the-clients.md), on real processes. That fix has caused it.

**How it showed.** A copy of the service's `party/` renewed and revoked a replica, and an area took the revocations of that copy's card.
Its Python clients then asked for a higher generation than the real replica had. Admitting the real card again did not help.

**Cause.** Clients check only the generation, and the area cannot tell which of two cards is the copy's.

**Fix.** No generation is right here, since the revoked certificate and the valid one have the same. So each new certificate of a replica also has a name with its serial number.
A client that distrusts a replica reads its certificate with Python's `ssl`. Unless that serial number is revoked, it has gRPC ask for that name, which no other certificate has. So there is no gap between the check and the use.

| Rejected | Why |
|---|---|
| To undo the fix of S570, or drop the generations when the admitted card is given again | Clients would accept a revoked key, which is worse than refusing a valid one. |
| To check revocations in gRPC | Its core can, but grpcio 1.86 does not offer that to Python. |
| To read the certificate before every connection | Each would take two handshakes, and certificates of earlier releases have no such name. |

**Cost.** Nothing changes while a replica has the generation that is asked for. Otherwise a client's first call took about 130 ms in place of 10, on loopback, and gRPC logs the first handshake's failure.
That lasts until renewals have reached the generation. A revoked replica can stall a client for about two seconds in every seven, which was not measured.
A certificate of an earlier release must be renewed before it can be asked for in this way, and admitting a later card is no longer a way out for it. The runbook's upgrade renews them all.

**Tests.** `test_clients_reach_a_replica_whose_key_a_copys_card_does_not_revoke[same]` failed first. It used to expect generation 2, which the revoked key has too. It now makes real connections,
of which the valid key must answer and the revoked one must not. See also the random histories of [S574](s574-a-copys-card-lowers-a-generation.md).
