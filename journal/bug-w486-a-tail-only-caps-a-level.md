# W486: a battery that a followed tail has charged is taken for empty (open)

**Found by** an independent test of [W463's fix](bug-w463-the-worker-ignored-a-followed-tail.md).

**How it showed.** The next version charged it again, to 199% in all.

**Cause.** The tail's level is only an upper bound on the store's.

**Fix.** None yet. 0b1c8f99 made the tail's level exact, by a priced step in the last period that had passed. That caused [W539](bug-w539-charged-by-a-tail-in-an-outage.md), and was undone.
A fix must first replay the tail's powers under today's files, in every format.

One part stays: a measured level in a period that has passed can back reserve (`test_a_store_at_a_known_level_still_holds_reserve`).

**Test.** `test_what_the_tail_has_stored_is_there` is expected to fail.
