# H581: a clearing with many shared limits computed NaN

**Found by** an independent test of [H541's fix](bug-h541-pricing-swings-beside-slow-ramps.md), which did not cause it.

**How it showed.** A feasible study of ten areas, with ramps and twenty limits, was refused within seconds. The reason blamed an area's solver, which had been sent a target that was no number.

**Cause.** A period's solver first guesses which limits bind. Here it went round in circles, and bound up to 19 where nine can be independent, which threw the flows as far as 1e49 MW.
The safe method that takes over after forty guesses began from there.

**Fix.** It begins from the flows that the period started with, and binds only the limits that those pass.

**Test.** `test_a_clearing_survives_more_limits_than_it_has_areas`. Eight unseen studies of the same kind agree both before and after, with gap bounds within 6% of each other.

**Cost.** One copy of a period's flows in each solve, which was not timed by itself.
