# B18: The Egret example failed on some start-up categories

**State:** fixed.

**How it showed.** In random chains with Egret as an area's engine, feasible runs were refused because the solver kept failing, on an assertion inside Egret.

**The cause.** Egret keeps a unit's start-up costs in a set, so two categories with the same cost become one, and no longer match the lags. It also insists that the first
lag is the minimum down time, and that costs do not fall. A pglib-uc file need keep none of these rules.

**The fix.** The example puts the categories into Egret's form (`rising_startups`).

**The test.** `test_start_up_categories_that_egret_would_reject`, whose four cases failed first.

**The cost.** Where a start costs more than a colder one, or the first lag is beyond the minimum down time, Egret plans with a start-up cost that may be too low or too high. The plan is valid, and the validator prices it truly.

**A second reader** gave `rising_startups` 20,000 random lists of categories, without running Egret. Each result had Egret's form. Where costs fall with the time off, it can also overstate a start's cost.
That makes no bound false, since the example reports none.
