# S439: a card from a backup of `party/` took a revocation back

**Found by** an independent test of the operator's tools.

**How it showed.** After the area had lost every machine and its folder, the service admitted its new card, and served a revoked operator again.

**Cause.** A later card replaced the admitted one whole.

**Fix.** `admit` keeps the earlier revocations for as long as the two cards share an authority.

**Cost.** Up to 150 of them stay in the trust file for each partner, even once they have expired.

**Test.** `test_a_card_from_an_old_copy_takes_no_revocation_back`
