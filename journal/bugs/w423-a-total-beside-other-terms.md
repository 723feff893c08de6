# W423: `report` counts kept periods if a model's objective is a total plus other terms

**Found by** an independent test of the clients' reports. **It is open.**

**How it showed.** With `z + 3000 shed_t`, four planned periods that cost 44,800 were reported at 268,800.

**Cause.** A total's cost is moved to its terms only if no other term has a period.

**Fix.** None. An attempt moved it in a mixed objective too, if its equation added up several periods and had no constant. That took a priced slack for a total, caused [W468](w468-a-slack-taken-for-a-total.md) and [W469](w469-a-slack-gave-a-dear-schedule.md), and was undone.

A second moved a cost if none of its parts could be negative, or if it was free and had no constant. That caused [W522](w522-a-lost-water-value.md) and [W530](w530-two-totals.md), and was undone too. So a priced slack beside or inside a pure total still passes for a total.

**Test.** `test_a_total_beside_other_terms_counts_only_the_planned_periods` is expected to fail.
