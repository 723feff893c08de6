# S574: a later card from a copy lets an area's clients accept a revoked replica

**State:** open.

**Found by** reading the code for [S570](bug-s570-taken-revocations-miss-the-clients.md).

**How it shows.** An area admits the revocation of one of the coordinator's replicas, and then a card with a higher serial from an older copy of the service's folder. Its nodes still refuse the replica, but its Python clients ask for the lower generation again.

**Cause.** Clients check only the generation, and take it from the later card.

**Why it is open.** To keep the highest generation for good would cut the area's clients off from a service that has lost its replicas and starts again from a backup, since that numbers its new keys lower. That was reasoned, and not tried. The service would have to learn the generations from the areas.

**Test.** `test_clients_refuse_a_revoked_replica_after_a_later_card_from_a_copy` is expected to fail.
