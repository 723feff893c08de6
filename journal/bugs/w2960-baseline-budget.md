# W2960: the baseline got no PyPSA budget back for a late outage

**Found by** an independent test of the benefit report, with a twin area whose tie was closed.

**How it showed.** Both sides had planned to use up the budget in hours in which the plant was out. Only the real plan could then use it again,
so a tie of 1 MW showed a large gain.

**Cause.** The baseline's record had its own openings, but no `x-unspent`.

**Fix.** It gets the real run's amount, less what outages and openings explain with the real plans, plus what they come to with its own.
The rest is what measurements showed between two runs, and reaches it unchanged.

**Test.** `test_the_baseline_has_not_used_its_budget_while_a_generator_was_out`.
