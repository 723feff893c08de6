# W486: a battery that a followed tail has charged is taken for empty (open)

**Found by** an independent test of [W463's fix](bug-w463-the-worker-ignored-a-followed-tail.md).

**How it showed.** The next version charged it again, to 199% in all.

**Cause.** The tail's level is only an upper bound on the store's.

**Fix.** None yet, for want of time. A measured level sets both bounds, and the tail's could be treated as one.

**Test.** `test_what_the_tail_has_stored_is_there` is expected to fail.
