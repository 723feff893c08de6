# H34: free units beside shedding at billions

**State:** fixed: see the end.

**How it showed.** The last differential check left seed 81049 of `medium` unfinished. [H19](h19-random-studies-that-are-refused.md#two-studies-with-quick-areas-alone) has its figures.

**Cause.** An area whose units have no costs takes its solver's scale of money from the price of a shortfall (`_set_price` in `solvers/columns/relaxation.py`), and that is above the price of shedding, here 27 billion.
The coordinator's scale is 1, since nobody quotes a price. So its tests ask for far more digits than the solver works to.

**An attempt.** With the solver's scale capped at 1 or at 10,000, the first run commits at the optimum after 13 or 14 rounds, which confirms the cause.
We did not keep a cap. A fixed one depends on the currency, and an area with wind alone that does shed needs the large scale. Every bound is proven on that scale too, so a mistake would turn a refusal into a false bound.
The next thing to try is a cap that follows the multipliers, with a differential check of the bounds.

**Test.** `test_free_units_agree_in_forty_rounds_although_shedding_costs_billions` is expected to fail. The study and five copies with demands moved by up to 0.1% were all still pricing after 50 rounds.

**Later.** The test passes since the changes in [fitted-prices.md](../fitted-prices.md). The solver's scale is as it was.
With a deadline of 100 calls instead of 40, seven copies with demands moved by up to 10% take 48 to 69 rounds, against 17 with shedding at thousands.
`test_shedding_at_billions_does_not_double_the_rounds_of_free_units` was expected to fail.

**Fix.** Three solvers each had that rule, and now share `Terms.price_without_costs`. It caps the scale at ten times the largest price in the terms, but never below 10,000, so ordinary prices of shedding are not touched.
The same scale had made `tieline check --prices` reject the prices of most such studies, even those of zero. That test now passes, and checks the prices too.

Of 25 unseen tiny studies with free units and shedding at 27 billion, the 19 that had finished in 1.5 s of processor time took 27 to 228 rounds, and now take 11 to 109. The other six commit too. No result was invalid, and no bound false.
