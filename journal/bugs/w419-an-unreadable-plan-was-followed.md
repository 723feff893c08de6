# W419: a plan that nobody could read counted as followed

**Found by** an independent test of the core on real processes.

**How it showed.** A cut-off gateway of one replica had restarted, and so refused `--in-force`. Its new plan was continued all the same, and a store was spent twice.

**Cause.** The silence alone decided.

**Fix.** A plan is followed only while the function that lets it be served says so: see [the rule for what is followed](../frozen-plans.md#what-is-followed).

**Test.** `TestAPlanThatCannotBeServedIsNotFollowed`.
