# W3181: a corrected measurement still frees a budget

**Found by** an independent test of W2866's fix. **State:** open.

**How it shows.** Coal was measured off for six hours by mistake. An hour later it was measured on since the day before, which the manual
gives as a way to correct that. Its budget of 800 MWh then allowed 1,200. A correction for the same time was right.

**Cause.** `budgets._outputs_mw` follows every measurement, even one that a later one's `since` contradicts.

**Likely fix.** Leave those out.

**Test.** `test_a_budget_gets_nothing_for_a_rest_that_a_later_measurement_denies`.
