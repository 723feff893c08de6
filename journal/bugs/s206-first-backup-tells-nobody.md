# S206: with the first backup of `party/`, changes exited 0 and reached nobody

**Found by** an independent test of the operator's tools.

**How it showed.** `expel` said "Expelled", and the area was still let in. So it was with `revoke` and `admit`.

**Cause.** The commands asked the replicas only if `issued/` listed one.

**Fix.** Every change asks the addresses on the card, before and after. See [the replicas' word](../the-replicas-word.md).

**Test.** `test_the_first_backup_expels_admits_and_revokes`, and `test_while_no_replica_answers_only_founding_succeeds`.
