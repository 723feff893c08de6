# W10: false proofs that an own solver's area has no plan

**State:** partly fixed. It is fixed for model files and PyPSA networks. For an operator's own `Solver` that cannot ignore its costs, the assumption is a thousand times wider.

**How it showed.** Once a budget was used up, intraday runs on unchanged files were infeasible (a). With wind at 0.01, a feasible study had "no agreement" (b).

**Cause.** (a) A plan is rounded, so its past overdrew the budget by a ten-millionth, and the solver held it exactly. (b) The proof took whatever an area would not do at 100,000 typical
prices to be impossible, and the typical price was the wind's.

**Fix.** (a) If a request that has a past is infeasible, a second programme finds the least by which the rows must give way, up to a size that rounding can explain, and the limits move by just that.
We rejected a standing allowance, because each run would spend it and leave none for the next. (b) Both adapters now prove their least exports with all costs set to zero, which assumes
nothing. Any `Solver` can do so by setting `can_ignore_costs`. Of one that does not, no number of priced solves can show that nothing dearer exists: it is asked once more at a thousand
times the price, and the weaker claim counts. Token costs no longer set a network's typical price.

**Tests.** In `tests/adapter/test_past.py`: the budget that is used up, the dearest plant, and token costs.

**Cost.** One more solve for each infeasible request of an intraday run, and for each try at a proof.

**A second reader** showed the remainder with a plant at 1e13 an hour: `test_a_proof_allows_for_the_dearest_plant_of_any_solver` is expected to fail. A request cannot impose a limit in a proof's direction,
since the interface promises that the charges keep their form. So the only sound alternative is to take no proof from such a solver, which would leave every truly infeasible run with one to its deadline. That was not done.
