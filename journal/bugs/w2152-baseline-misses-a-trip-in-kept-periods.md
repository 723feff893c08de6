# W2152: the baseline missed a trip in kept periods

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** With the tie closed, the gain was −67,500.

**Cause.** Outages were taken only from each version's first open period on.

**Fix.** They are replayed against the baseline's own plans, by a run's code.

**Test.** The placebos of `tests/past/test_benefit.py`, and `test_a_trip_that_is_told_late_stops_a_unit_that_only_the_baseline_ran`.
