# S570: an area's clients accepted a replica whose revocation `admit` had taken

**State:** fixed.

**Found by** an independent test of the fixes of [S518](s518-a-revocation-under-a-used-serial.md) and [S546](s546-a-followed-retirement-is-undone.md), on real processes.

**How it showed.** The area had admitted a card from a copy of the service's folder. It then took the revocations of the real card, but its Python clients went on accepting the revoked replica.

**Cause.** Clients check only the generation, which came from the admitted card.

**Fix.** The trust file keeps the higher generations of such a card in `generations`, and clients ask for those. They used to go when a later card was admitted: see [S574](s574-a-copys-card-lowers-a-generation.md).

**Cost.** One more field in the trust file, which nodes ignore. A copy's card could [cut the clients off](h595-a-copys-card-raises-a-generation.md).

**Test.** `test_clients_refuse_a_replica_that_a_card_with_a_used_serial_revokes`.
