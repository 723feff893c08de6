# W2402: a measurement cancelled a trip that came after it

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** Coal was measured on at 08:35, tripped at 08:40, and was repaired by 09:00. It ran at 09:00.

**Cause.** Outages were dropped before the period to which the measurement was rounded.

**Fix.** Outages count from the measurement's exact time.

**Test.** The random histories of `tests/past`, and `test_statements_count_by_their_exact_times`.

The first script let the unit start at 14:00. Only whole periods count towards its six hours, as for a measured stop
(W1000), so it is 15:00.
