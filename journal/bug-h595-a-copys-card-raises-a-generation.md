# H595: a copy's card that is not admitted cuts an area's clients off

**State:** open.

**Found by** an independent test of [S570's fix](bug-s570-taken-revocations-miss-the-clients.md), on real processes. That fix has caused it.

**How it showed.** A copy of the service's `party/` renewed and revoked a replica, and an area took the revocations of that copy's card.
Its Python clients then asked for a higher generation than the real replica had. Admitting the real card again did not help.

**Cause.** Clients check only the generation, and the area cannot tell which of two cards is the copy's.

**Rejected.** To undo the fix of S570 would let clients accept a revoked key, which is worse than refusing a valid one. So would dropping the generations when the admitted card is given again.

**Way out.** Admit a later card of the service.

**Test.** `test_clients_reach_a_replica_whose_key_a_copys_card_does_not_revoke[same]` is expected to fail, and `[later]` shows the way out.
