# W2761: an absent area's end price was no marginal cost after periods were reopened

**Found by** a random chain, of seed 158.

**How it showed.** A run from period 0 priced period 4 at -8.25. One from period 4 kept the plan, and priced it at -4.25. Then a run from period 1
went on without that area, and published -4.25, at which the area would have traded otherwise.

**Cause.** A ramp joined periods 3 and 4. Both prices were right while period 3 was given, and only the first once it was open. Prices that hold for some
open periods also hold for their later part, but not the other way round.

**Fix.** If a run opens periods that the version before had kept, a frozen area's prices are `null`. The earlier version's would do only if the plan
had not changed since, which the coordinator cannot know. If it has, it need not be the cheapest for its flows over the longer time, and no prices fit it.
A restore that copies an absent area's prices has the same rule.

**Test.** `test_a_frozen_plan_has_no_prices_that_took_its_reopened_periods_as_given`, and that chain.

**Cost.** Such a version has no congestion income on that area's ties, also where the old prices were still right.
