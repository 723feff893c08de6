# S574: a later card from a copy lets an area's clients accept a revoked replica

**State:** fixed.

**Found by** reading the code for [S570](s570-taken-revocations-miss-the-clients.md).

**How it shows.** An area admits the revocation of one of the coordinator's replicas, and then a card with a higher serial from an older copy of the service's folder. Its nodes still refuse the replica, but its Python clients ask for the lower generation again.

**Cause.** Clients check only the generation, and take it from the later card.

**Fix.** An area keeps the highest generation of any card, for as long as the cards share an authority. That was rejected at first, because it cuts off a service that starts again from a backup
with lower numbers. It no longer does, since clients can [ask for a certificate by its serial number](h595-a-copys-card-raises-a-generation.md).

**A second fault, found by the random histories.** In 3 of 60, a party's own clients accepted a revoked certificate. [S569's fix](s569-a-revoked-key-of-the-same-generation.md) raised the generation only
for a replica with exactly one valid key. It is now also raised with none, and with several if clients can still ask for each of them.

**Cost.** That of [H595](h595-a-copys-card-raises-a-generation.md).

**Tests.** `test_clients_refuse_a_revoked_replica_after_a_later_card_from_a_copy` failed first. `test_clients_refuse_just_the_revoked_and_only_the_last_grant_is_the_newest` compares random histories of
enrolments, renewals, revocations, copies, merges and admissions with a plain model. The old code failed 7 of its 8 seeds, and the new code passed 230 others. It has no rotations and no expiries.
The case was also run once on three real replicas, with the revoked one still running.
