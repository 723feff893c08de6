# H2510: `check --prices` crashed if two neighbours were held

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** It ended in `InfeasibleError` once their plans differed by 0.002 MW on a tie.

**Cause.** Each end was fixed at its own flow, and one row makes the ends equal.

**Fix.** Such a tie lies between its ends' flows. If there is still no central dispatch, the prices are reported as not judged.

**Test.** `test_prices_are_judged_if_two_held_neighbours_differ_on_their_tie`, which also plants a wrong price, in `tests/cluster/test_checking_meshed_grids.py`.
