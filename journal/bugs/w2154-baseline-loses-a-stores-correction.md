# W2154: the baseline lost a store's correction

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** With the tie closed, the gain was −20,000, and the stores were said to end alike.

**Cause.** The correction was added after planning, at the horizon's end, and clipped there.

**Fix.** It is the opening of the baseline's next plan.

**Test.** The placebos of `tests/past/test_benefit.py`, and `test_water_that_is_found_reaches_the_baseline`.
