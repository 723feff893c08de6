# W423: `report` counts kept periods if a model's objective is a total plus other terms (partly open)

**Found by** an independent test of the clients' reports.

**How it showed.** With `z + 3000 shed_t`, four planned periods that cost 44,800 were reported at 268,800.

**Cause.** A total's cost was moved to its terms only if no other term had a period.

**Fix.** A slack differs from a total in that its terms cancel, and they no longer do once some periods are left out. So a cost is moved if none of its parts can be negative, or if it is a free variable with no constant. A slack beside or inside a pure total is no longer moved either.

A first attempt moved it in a mixed objective too, if its equation added up several periods and had no constant. That took a priced slack for a total, caused [W468](bug-w468-a-slack-taken-for-a-total.md) and [W469](bug-w469-a-slack-gave-a-dear-schedule.md), and was undone.

**Test.** `test_a_total_beside_other_terms_counts_only_the_planned_periods`, which failed before, and the slacks in `test_model_totals.py`.

**Cost and limits.** Beside other terms, a total that has earnings in it and a bound of zero has just the form of a slack. It still counts whole, until it is declared free.

**Still open.** For that case, `test_a_total_with_a_bound_of_zero_may_have_earnings_too` is expected to fail.
