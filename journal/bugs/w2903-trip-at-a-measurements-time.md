# W2903: a repair forgot a trip that began at a measurement's time

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** Coal was measured on as period 2 began, and tripped in that period. After `--over` it skipped its
rest.

**Cause.** The replay ignored a stamped outage that began at the measurement, and not only before it. The check's model
had the same slip.

**Fix.** The measurement must be later than the outage's beginning.

**Test.** `test_statements_count_by_their_exact_times`.
