# W2941: a kept plan spilled new inflow

**Found by** an independent test of updates. **State:** fixed.

**How it showed.** A lake's inflow rose from 30 to 130 MW while its turbine was full. The update kept the old plan, whose levels spill the
difference, so the next day opened 1,200 MWh too low. A larger capacity did the same.

**Cause.** Any inflow may be spilled, so the old plan was valid, and no dearer within the horizon. Only new plans had their needless spill taken out.

**Fix.** An old plan does not stand if it spills water for which there is room. That also holds for the plan of an absent area. The area confirms a new one at the same flows.

**Test.** `test_an_update_keeps_the_water_that_the_old_plan_would_spill`.

**Cost.** An external program whose own plans spill needlessly never has them kept.
