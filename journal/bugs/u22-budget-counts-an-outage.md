# U22: a PyPSA budget counted hours in which the plant was out

**State:** fixed for outages. A measurement still changes no budget.

**Found by** a review of the manual's stated limits.

**How it showed.** An area might emit 400 t, and planned 280 of them for two hours in which the plant turned out to have
been out. The next run could use only 120.

**Cause.** A budget's counters are series of the plan, and kept periods are never rewritten.

**Fix.** The counters go on counting what was planned. Each run adds to the budget what generators were to use in their
outages, and `budgets.py` keeps the sum from before the checkpoint. Nobody knows what made up for the lost output, so
that is not charged.

**Left.** A measurement gives a state, and not the energy since the last one. To credit a unit that is measured off would
need the replay's output in every period.

**Test.** `test_a_budget_has_not_been_used_by_a_generator_that_was_out`.
