# W481: after a lapse, a river with a token cost was written off

**Found by** an independent test of the fix of W450, before any release had it.

**How it showed.** At a cost of 0.01 a MWh, 700 of 900 MWh were lost.

**Cause.** Any cost above zero made a generator's output power that had to be planned.

**Fix.** One rule says what is paid for. A cost of at most 0.5 a MWh, and at most 1% of that of the
grid's dearest generator, is a token, unless the unit is committable.

**Test.** `test_a_river_flows_in_hours_that_have_passed_but_no_fuel_is_bought`, seen to fail before.

**Cost and limits.** The bounds are a judgement: a file does not tell a river from bought fuel. A
dearer river counts only as far as `p_min_pu` or `p_set` forces it.
