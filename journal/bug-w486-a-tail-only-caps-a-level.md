# W486: a battery that a followed tail had charged was taken for empty

**Found by** an independent test of [W463's fix](bug-w463-the-worker-ignored-a-followed-tail.md).

**How it showed.** The next version charged it again, to 199% in all.

**Cause.** The tail's level was only an upper bound on the store's.

**Fix.** In every format the store ends the passed periods at exactly that level. To demand only that would refuse the run whenever today's files
cannot charge it again, as in H348. So the last of those periods may step up or down to it, at the price of a write-off, which nobody pays.

A level that was fixed in this way, by a measurement too, could back no reserve, because it counted as the store's minimum. It now can.

**Tests.** `test_what_the_tail_has_stored_is_there`, whose twelve cases failed before, and three in `test_passed_periods.py`.
