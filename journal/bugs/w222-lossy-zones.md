# W222: a free tie with losses got arbitrary end prices

**Found by** an independent test of the clients' reports.

**How it showed.** An importer stood at a step in its costs, behind a tie with 2% of losses. `explain` gave 23.15 for 20.40, and `report` a congestion income on a tie that was far from full. Behind an idle tie it stated 25.48 against its neighbour's 20.20, as if trade would pay.

**Cause.** Zones of one price never crossed a tie with losses, so the importer was proposed its own multiplier from the relaxation.

**Fix.** Loaded ties join zones, and each area's proposal is scaled by the losses on the way. An idle one must not, since its ends' own prices may rightly differ by up to its losses. So the zones' prices are moved, within the ranges that their areas have shown, until they differ by no more. Both ends are then proposed the same price at the tie's middle.

In 17 random studies of two to five areas, most of them at a step, the ends of an idle tie with losses were over 1% apart in 46 of 102 periods before, and in none after. `check --prices` found no wrong price in either.

**Test.** `test_an_importer_at_a_step_pays_the_exporters_price_and_the_losses` and `test_idle_ties_with_losses_show_no_gain_from_trade`. The old code had the ends 6 to 26% apart in the latter's four studies.

**Cost.** There are still at most three rounds, so a long chain of idle ties may not be brought into line.
