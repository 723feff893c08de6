# W10: false proofs that an own solver's area has no plan

**State:** partly fixed. No false proof is left. A study that needs an own solver's plant at over 100 million typical prices is still refused.

**How it showed.** Once a budget was used up, intraday runs on unchanged files were infeasible (a). With wind at 0.01, a feasible study had "no agreement" (b).

**Cause.** (a) A plan is rounded, so its past overdrew the budget by a ten-millionth, and the solver held it exactly. (b) The proof took whatever an area would not do at 100,000 typical
prices to be impossible, and the typical price was the wind's.

**Fix.** (a) If a request that has a past is infeasible, a second programme finds the least by which the rows must give way, up to a size that rounding can explain, and the limits move by just that.
We rejected a standing allowance, because each run would spend it and leave none for the next. (b) Both adapters now prove their least exports with all costs set to zero, which assumes
nothing. Any `Solver` can do so by setting `can_ignore_costs`. Of one that does not, no number of priced solves can show that nothing dearer exists: it is asked once more at a thousand
times the price, and the weaker claim counts. Token costs no longer set a network's typical price.

**Tests.** In `tests/adapter/test_past.py`: the budget that is used up, the dearest plant, and token costs.

**Cost.** One more solve for each infeasible request of an intraday run, and for each try at a proof.

**A second reader** showed the remainder with a plant at 1e13 an hour. A request cannot impose a limit in a proof's direction,
since the interface promises that the charges keep their form. So the only sound alternative is to take no proof from such a solver, which would leave every truly infeasible run with one to its deadline.

**A third reader** tried exactly that on the example's famine. The multipliers ran away, and after 154 rounds the run was refused because "the solver of valley keeps failing", which is W14's false reason.
So the priced bound still ends the run, but the area marks it `unproven`, and the reason says only what was shown: that no agreement exists at the prices that were tried, and that a dearer one is not ruled out.
A study that needs a plant at over 100 million typical prices is therefore still refused, but is no longer said to have no schedule. This holds once the area's workers and the coordinator have been upgraded.
`test_no_proof_is_claimed_that_overlooks_a_solvers_dearest_plant` replaces the expected failure, and failed first. `TestAReasonClaimsNoProofThatRestsOnAPrice` and the example's famine check the reason.

**A fourth reader** ran whole studies that need that plant. At 1e8 and 1e10 an hour they commit. At 1e13 the run is refused as `no_agreement`, with a reason that is true. That is still a feasible study
that is refused, so `test_a_study_that_needs_an_own_solvers_dearest_plant_commits` is expected to fail. Any higher price would only move the threshold. An operator removes it by setting `can_ignore_costs`.
