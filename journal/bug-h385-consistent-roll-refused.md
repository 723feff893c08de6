# H385: the roll of a consistent model file was refused

**Found by** an independent test of the fix of W226, before any release had it.

**How it showed.** With a row `init: lake_0 = 1000`, no agreement existed on the second day. And a lake that opened and ended at
1,000 MWh was refused as a contradiction if its inflow varied.

**Cause.** The opening variable took the published level, but its row still bound. And the first period's inflow, which shares one
constant with the opening level, had to be zero or exactly the second period's.

**Fix.** On a new day, a row of carried variables alone is dropped, as their bounds are. The first inflow may differ from the second
by four times the median change between periods. That number is judgement. The largest change, or the range of the inflows, would
let one hour's flood excuse a refill.

**Test.** `test_an_opening_variable_takes_over_although_a_row_sets_it` and
`test_a_day_whose_inflow_varies_is_repeated_only_if_it_ends_where_it_began`.

**What is left.** The file has only the sum of level and inflow, so no rule is right for all. A first inflow that is unlike the
others is still refused. A lake that ends within the margin of its opening level begins there again, which makes up that much water
each day. With a constant inflow the margin is zero. `tests/adapter/test_open_bugs.py` shows both.
