# W3185: each run forgives more of a lake's budget

**Found by** an independent test of W2866's fix, in which a tie of 0.5 MW showed a gain of 12,000. **State:** fixed.

**How it shows.** A lake with inflow could fall from 3,000 to 2,500 MWh, and was measured 300 MWh under its plan. Three runs with no further
news ended it at 2,500, 2,390 and 2,250. The baseline kept its first plan, so the report took that water for a gain.

**Cause.** `History.with_real_budgets` forgives an excess as far as the budget is overdrawn at the first open period, "since no run could
undo it". But a plan may draw ahead of its inflow, and a later run could undo that.

**Fix.** An excess is forgiven only as far as it would remain if the budget's storage units kept all the inflow that they may. That allows
for their standing losses, capacities, set levels and least outputs. Pumping and links are left out: see [W3102](w3102-a-pumped-stores-budget.md).

**Test.** `test_water_that_was_drawn_ahead_of_its_inflow_is_not_forgiven`.

`test_a_lake_that_cannot_make_up_for_an_excess_keeps_all_its_inflow` has the other side.
