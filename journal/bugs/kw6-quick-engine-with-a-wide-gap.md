# KW6: an engine that stopped within a second was believed, whatever its gap

**Found by** the fix of W108, as what it left.

**How it showed.** A first plan with a gap of 80% was used.

**Cause.** Without `timed_out`, [the clock decided](../a-solver-that-gave-up.md).

**Fix.** With a gap over 10% it is called again, with its plan and twice the time, for as long as the gap narrows. **Still open:** one that does no better is believed.

Two engines can return the same plan and bound after the same time, whatever they are given: one has the optimum and a weak bound, and the other a poor plan and a fixed limit of its own.
The first should be believed and the second not, so no rule on their answers is right for both. Only `timed_out` tells them apart.

We tried one rule without the second: any silent engine with a gap over 10% has given up. That refuses the engine of `test_an_engine_that_finishes_with_a_weak_bound_is_believed_after_one_more_call`,
and so any heuristic that states a wide gap because the `Solver` interface asks for a proven one. Those follow the documents, so it was not kept.

**Test.** `test_a_quick_engine_with_a_wide_gap_goes_on_while_it_does_better`. `test_an_engine_that_stops_at_once_with_a_wide_gap_has_given_up` is expected to fail.

**Cost and limits.** A quick, silent engine with a weak bound is called twice for each plan.
