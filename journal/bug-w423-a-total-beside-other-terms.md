# W423: `report` counted kept periods if a model's objective was a total plus other terms

**Found by** an independent test of the clients' reports.

**How it showed.** With `z + 3000 shed_t`, four planned periods that cost 44,800 were reported at 268,800.

**Cause.** A total's cost was moved to its terms only if no other term had a period.

**Fix.** It is moved in a mixed objective too, if its equation adds up several periods and has no constant. Any other such equation is more likely a budget or a level, whose constant would be lost. So a total with a constant, beside other terms, still counts whole.

**Test.** `test_a_total_beside_other_terms_counts_only_the_planned_periods`, which fails on the old code.
