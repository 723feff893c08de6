# W3102: a pumped store's budget forgives a low measurement

**Found by** reading the fix of W3185, of which it is the rest. **State:** open.

**How it shows.** A lake may fall by 300 MWh. Its plan draws 600 and then pumps 300 back. It is measured 50 MWh under that plan, and the next
run ends it 50 MWh too low.

**Cause.** `History.with_real_budgets` forgives what inflow alone cannot undo.

**What was considered.** To count on the pumps' full power would leave a run without any plan where the grid cannot supply them. The excess
should give way at a price, as a set level does. That needs a change in both solvers and in the check, for which there was no time.

**Test.** `test_water_that_was_drawn_ahead_of_pumping_is_not_forgiven`.
