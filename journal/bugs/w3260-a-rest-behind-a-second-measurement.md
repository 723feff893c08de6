# W3260: a denied rest still frees a budget, behind a second measurement

**Found by** a reading of [W3181](w3181-a-corrected-rest-frees-a-budget.md)'s fix, and shown on a cluster by an independent test. **State:** fixed.

**How it shows.** Coal was measured off at hour 2 since 0, on at 3 since 2, and on at 4 since the day before. Its budget of 800 MWh then
allowed 1,000. Without the second measurement it allowed 800.

**Cause.** `budgets._undenied` compares each measurement only with the next one that it keeps. The second is kept, since it and the third
both have the unit on, and its own `since` does not span the first.

**Fix.** It compares each with every later one that is kept.

**Test.** `test_a_rest_that_only_a_third_measurement_denies_frees_no_budget`.
