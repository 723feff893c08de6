# W3181: a corrected measurement still freed a budget

**Found by** an independent test of W2866's fix. **State:** fixed.

**How it showed.** Coal was measured off for six hours by mistake. An hour later it was measured on since the day before, which the manual
gives as a way to correct that. Its budget of 800 MWh then allowed 1,200. A correction for the same time was right.

**Cause.** `budgets._outputs_mw` followed every measurement, even one that a later one's `since` contradicted.

**Fix.** A later measurement overrules those since its unit last switched, unless both have it on.

**Test.** The last three cases of `test_a_generator_is_charged_as_it_was_measured`.
