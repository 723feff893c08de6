# W1180 and W1636: a small meshed grid had good units at dear flows

**Found by** the differential check of meshed grids (seed 7038), and by an independent test of a day with a priced shortage. **State:** W1636 is fixed. A smaller part of W1180 is open.

**How it showed.** A tiny study was 27% too dear, and three areas of 160 buses 4.8%, after their whole searches.

**Cause.** The first study had the optimum's own unit commitment. Behind a full line, settling counted as stalled after two rounds, and firming then held the flows where they were. No later attempt settled those units again.

**Wrong guess:** that the proof was at fault. Its simplex did fail, because Bland's rule takes any pivot however small. Without that rule it stalled on generated programmes, so it now widens its bounds a little.
But with no limit on stalls, that proof had still found nothing after 2,300 rounds, and the coordinator had used eight minutes.

**Fix.** If such an agreement is about the best and its gap is wide, its units settle again in the windows that the joint dispatch uses, for up to 60 rounds. The two studies are then 0.56% and 0.04% too dear.
The first figure is 3.75 in money, or 0.09% of the value traded. The check still calls that dear. It does not apply beside slow areas or twins, or to networks that firm to their plans.

**Test.** `test_the_best_units_get_their_cheapest_dispatch_behind_full_lines`, and `TestItSolvesAProgrammeWhoseFirstStepsHaveNoLength`.

**Cost.** About 40 more rounds for each such agreement. A run whose gap is good enough takes none.
In one tiny study the coordinator took 39 s of processor time for 19, for a cause that was not traced.

**What is left.** Of seven unseen studies from seed 302001, six were within 0.1% before and after. Four of them were stopped after 20 s of processor time.
Seed 302006 ends 1.2% too dear, where it had been 0.9% when stopped. Its proof was still gaining shortly before the run ended.
The long `test_a_tiny_study_with_reactances_is_nearly_the_cheapest` now has that seed, and is expected to fail.
