# W2418: a roll moved a half-past measurement, and counted it again

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A roll by an odd number of periods moved 08:30 from 08:00 to 09:00, and 100 MWh appeared.

**Cause.** Python rounds a half to the even number, which depends on where period 0 is.

**Fix.** A measurement counts at the earlier of two equally near boundaries.

**Test.** The random histories of `tests/past`, and `test_statements_count_by_their_exact_times`.
