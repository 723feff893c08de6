# W311: `explain` priced a model's rows without the ties' losses

**Found by** an independent test of the connectors.

**How it showed.** One more MW was said to cost 20, where gas at 40 was marginal.

**Cause.** The model was given the flow and the price at the tie's middle, and not at its own bus.

**Fix.** Both are converted by this end's half of the loss.

**Test.** `test_a_models_rows_are_priced_with_its_half_of_the_losses`.
