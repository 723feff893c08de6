# W2401: a unit's later measurement was ignored

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** Coal was measured on at 08:10, since 08:05, and then off at 08:20. It was published as running.

**Cause.** Measurements were ranked by the period for which they count. The first had been moved to 09:00 by its
`since`.

**Fix.** Of those that are due, the latest `at` wins, and then the last stated.

**Test.** The random histories of `tests/past`, and `test_statements_count_by_their_exact_times`.
