# W10: false proofs that an own solver's area has no plan

**State:** fixed. A plant is found at any price that its own solver can work with.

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
that is refused, so `test_a_study_that_needs_an_own_solvers_dearest_plant_commits` was expected to fail.

## The dearest plant

There is a highest price, since no number of 10¹⁸ or more can cross the border. So before a certificate that rests on a price refuses a run, `outbidding.go` asks those solvers again,
at a thousand times the price each time, up to that number. If one delivers, the run starts over with a typical price that suits the plant. A failure at such a price only ends the search, and blames nobody.
Plants at 1e11 and 1e12 an hour turned out to be refused too, at the deadline: a certificate reached them, but the weights did not. So the scale is also raised when such a certificate fails at over 100,000 typical prices.

| The plant's cost for an hour | 1e11 | 1e12 | 1e13 | 1e14 | 1e15 | 1e17 |
|---|---|---|---|---|---|---|
| Before | No end in 340 rounds | Refused | Refused | Not run | Refused | Refused |
| The example's solver | Commits | The solver fails | Commits | Commits | The solver fails | The solver fails |
| The same, with its objective scaled | Not run | Commits | Not run | Commits | Commits | Commits |

The example gives HiGHS costs from 55 to 1e12 and more as they are, and then returns no solution where there is one. That run is refused because its solver keeps failing, which is true.

**Tests.** `test_a_study_that_needs_an_own_solvers_dearest_plant_commits` has a case for each change, and `TestACertificateThatRestsOnAPriceIsOutbidAsFarAsTheSolverCopes` covers the refusal. Each fails without its change.

**Cost.** A study with no schedule makes about four more calls to such a solver before it is refused: the example's famine took 12 rounds where it had taken 8. On the raised scale the tolerances are those of the
dear plant, so ordinary hours are priced roughly. These runs take 100 to 200 rounds, so with that solver at 40 s a call they miss a deadline of 15 minutes, which is [H19](h19-random-studies-that-are-refused.md).
Only the coordinator has changed. One of an earlier build cannot read a checkpoint that was taken during these calls, and begins the run again.

**A reader of outbidding** rehearsed 24 shortages of the example, with plants at 900 to 1e13 an hour and calls of 2 and 40 s. No refusal changed to a false reason, and at 40 s it comes up to 160 s later.
Runs that began warm from a rescaled one returned to the ordinary scale and prices. But a solver that hung at such a price held the run to its deadline, which lost the reason. The search now ends when a tenth of the time is left:
`TestACertificateStillRefusesTheRunIfASolverHangsAtAHigherPrice`. The cap on rescaling has gained a test too, and both fail without their change.

**A further reader** ran the plant at 1e13 on a real cluster, and killed the leader four times in 140 rounds. The run committed.
