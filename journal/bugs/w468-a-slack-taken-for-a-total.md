# W468: a priced slack gave a false intraday cost

**Found by** an independent test of the attempt at [W423](w423-a-total-beside-other-terms.md).

**How it showed.** `report` and `check` gave 171,600 for 21,600, for a model whose shifted load must be made up within the day.

**Cause.** The attempt moved the slack's price onto the terms of its equation, which no longer cancelled once the kept periods were left out.

**Fix.** The attempt is undone. No release had it.

**Test.** `test_a_priced_slack_is_not_taken_for_a_total`.
