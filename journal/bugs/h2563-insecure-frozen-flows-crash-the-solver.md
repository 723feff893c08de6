# H2563: frozen flows that break N-1 crashed the solver

**Found by** an independent test of absences. **State:** fixed.

**How it showed.** The run blamed the solver, where it should have said that no agreement exists.

**Cause.** In the plain model no shortfall can mend a tie's limit after a loss, so forced flows make it infeasible. The exact search for other units did not expect that. Nor did the first solve under `--solver plain`, which the test of this fix found.

**Fix.** The search leaves the units as they are. An area whose relaxation has no solution with nothing fixed says that it has no plan.

**Test.** `test_nor_do_they_crash_the_search_for_other_units` and `test_forced_flows_that_are_insecure_are_not_blamed_on_a_solver`.
