# W219: wide ties made load shedding good enough

**Found by** an independent check of published schedules against a central solve.

**How it showed.** With ties of 9,999 MW, the old flows were kept although they now shed 4 MW beside 400 MW to spare. The gap was 5.5% of the value traded, and was not flagged.

**Cause.** Every tolerance is a share of the value traded. That had a floor of 5% of the ties' capacity, and of 20% under any shared limit.

**Fix.** The floor is at most 5 MW for each area. The tests of pricing beside whole plans need more, since those jump by a unit's size however little is traded.
They count a quarter of the largest trade that the areas have offered, which the areas' own sizes bound. The good-enough gap and the rule for keeping flows do not.

**A bug that this uncovered.** One modelled study with an engine then never ended pricing. It had passed by luck: the old code refused 14 of 150 seeds of that day, and the new 16. This is H19.
Beside quick areas, pricing now also ends after 40 calls if no lack lasts, and such an agreement must be tried like one with a gross gap. None of the 150 is refused.

**Test.** `test_a_limit_that_never_binds_does_not_excuse_shedding`.
