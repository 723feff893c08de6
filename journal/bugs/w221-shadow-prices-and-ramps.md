# W221: a shadow price ignored the ties' ramps

**Found by** an independent check that solved again with one more MW.

**How it showed.** A limit held back a tie that then climbed at its ramp for five hours. One more MW saved 400, and 0 was published.

**Cause.** Each period was fitted alone, with a ramp taken for a fixed bound. The project's check had the same rule.

**Fix.** The fit covers the whole horizon, on the cone of the constraints that bind, and uses the clearing's own steps over the ramps.

**Tests.** `test_a_shadow_price_counts_the_later_hours_that_a_ramp_holds_back`. The differential check's trial `prices` solves centrally with each limit moved.
The old code failed it in 6 prices of 40 studies, and the new code in none of 150.
