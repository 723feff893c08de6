# S518: a revocation does not cross the border if its card's serial has been used

**State:** open.

**Found by** an independent test of [S484's fix](bug-s484-a-followed-revocation-is-taken-back.md).

**How it showed.** The service had admitted card 3 from a copy of an area's `party/`. The real folder then revoked an operator in its own card 3. The service went on serving that operator, and refused the card.

**Cause.** A node would take its revocations, but cards are exchanged and admitted only if their serial is higher.

**Fix.** None has been tried, for want of time. The probes could carry a digest of each card, and `admit` could take only the revocations of one that is not later. Until then, further changes to the card raise its serial, and the first that passes the other has the revocation.

**Test.** `test_a_revocation_is_admitted_although_a_copy_has_used_its_serial` is expected to fail.
