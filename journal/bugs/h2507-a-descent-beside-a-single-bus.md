# H2507: an area whose ties meet at one bus crashed in a descent

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** A feasible study was refused, since "the solver of south keeps failing".

**Cause.** Such an area has its market flows hidden from its engine by cutting each table short. `Descent.response` is no table, and kept their rows.

**Fix.** Each period's triangle is cut to the rows that the engine has.

**Test.** `test_a_neighbour_whose_ties_meet_at_one_bus_takes_part`.
