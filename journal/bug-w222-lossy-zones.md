# W222: a free tie with losses got arbitrary end prices

**Found by** an independent test of the clients' reports.

**How it showed.** An importer stood at a step in its costs, behind a tie with 2% of losses. `explain` gave 23.15 for 20.40, and `report` a congestion income on a tie that was far from full.

**Cause.** Zones of one price never crossed a tie with losses, so the importer was proposed its own multiplier from the relaxation.

**Fix.** Such ties join zones too, and each area's proposal is scaled by the losses on the way.

**What is left.** An idle tie with losses has a range of right prices, and joins nothing. An area at a step behind one still states any of its own marginal costs.

**Test.** `test_an_importer_at_a_step_pays_the_exporters_price_and_the_losses`.
