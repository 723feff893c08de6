# H581: a clearing with many shared limits computed NaN

**Found by** an independent test of [H541's fix](h541-pricing-swings-beside-slow-ramps.md), which did not cause it.

**How it showed.** A feasible study of ten areas, with ramps and twenty limits, was refused within seconds. The reason blamed an area's solver, which had been sent a target that was no number.
A second test found that about three in four small studies with reactances and 20 to 100 limits failed so.

**Cause.** A period's solver first guesses which limits bind. It could bind 19 where nine can be independent, which threw the flows as far as 1e49 MW, or to NaN. With NaN nothing is passed, so that looked like the optimum.
The primal method that took over after forty guesses needs a feasible start, and otherwise bound every passed limit at once.

**Fix.** Guessing ends as soon as the flows go astray. A dual active-set method replaces the primal one: it needs no feasible start, and takes in one constraint at a time. If rounding leads even that astray, it keeps its last sound point.

| Attempt | Studies with reactances that still computed NaN |
|---|---|
| The primal method begins from the period's starting flows | About three in four |
| Guessing also ends on NaN | 9 of 24 |
| The dual method | 1 of 44, whose limits of 0 MW meet in one point |
| It keeps its last sound point | None of 33 unseen ones. One of those, with ramps and limits of 0 MW, missed its deadline of 60 simulated seconds. |

The study with limits of 0 MW now commits, but with a gap bound of 1.3 million.

**Test.** `TestAClearingAmongManyDependentLimitsIsTheBest` and `test_a_clearing_survives_more_limits_than_it_has_areas`.

**Cost.** One sum over the flows in each guess. The dual method was not timed by itself.
