# S518: a revocation did not cross the border if its card's serial had been used

**State:** fixed.

**Found by** an independent test of [S484's fix](s484-a-followed-revocation-is-taken-back.md).

**How it showed.** The service had admitted card 3 from a copy of an area's `party/`. The real folder then revoked an operator in its own card 3. The service went on serving that operator, and refused the card.

**Cause.** A node would take its revocations, but cards were exchanged and admitted only if their serial was higher.

**Fix.** The answer to a probe has a digest of the coordinator's latest card of each of the two parties. If one differs from the gateway's, they exchange cards, at once and then every ten seconds.
`admit` takes the revocations of a signed card that is not later, and nothing else of it. A restore counts those revocations when it compares rival trust files, and the audit log records them.

**Rejected.** To exchange cards at a fixed pace needs no new field. But each trust file signs the card afresh, so the coordinator would see when an area had changed something private.

**Cost.** Two more numbers in each answer to a probe, and two hashes on each side. This was not measured. While the cards differ, each link carries them every ten seconds.
Addresses still come from the later card. For generations, see [S570](s570-taken-revocations-miss-the-clients.md).

**Tests.** `test_a_revocation_is_admitted_although_a_copy_has_used_its_serial`, and on real processes `test_a_revocation_is_followed_although_a_copy_has_used_its_serial`
and `test_a_gateway_follows_a_revocation_although_a_copy_has_used_its_serial`. All failed first.
