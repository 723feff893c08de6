# W3185: each run forgives more of a lake's budget

**Found by** an independent test of W2866's fix, in which a tie of 0.5 MW showed a gain of 12,000. **State:** open.

**How it shows.** A lake with inflow could fall from 3,000 to 2,500 MWh, and was measured 300 MWh under its plan. Three runs with no further
news ended it at 2,500, 2,390 and 2,250. The baseline kept its first plan, so the report took that water for a gain.

**Cause.** `History.with_real_budgets` forgives an excess as far as the budget is overdrawn at the first open period, "since no run could
undo it". But a plan may draw ahead of its inflow, and a later run could undo that.

**Likely fix.** Forgive only what the open periods cannot undo. That must allow for standing losses, and for stores that links fill.

**Test.** `test_water_that_was_drawn_ahead_of_its_inflow_is_not_forgiven`.
