# S439: a card from a backup of `party/` took a revocation back

**Found by** an independent test of the operator's tools.

**How it showed.** After the area had lost every machine and its folder, the service admitted its new card, and served a revoked operator again.

**Cause.** A later card replaced the admitted one whole.

**Fix.** `admit` keeps the earlier revocations for as long as the two cards share an authority.

**Cost.** Expired ones stay in the partner's trust file, within the same limit on a card's size.

**Test.** `test_a_card_from_an_old_copy_takes_no_revocation_back`
