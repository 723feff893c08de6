# W363: the hours of `next-roll` that an area followed were forgotten

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** A cut-off area followed its tail past midnight. No roll committed, and the next run drew 200 MWh from an empty lake.

**Cause.** A run continued the plan that was followed only within the latest version's horizon.

**Fix.** The gateway records that it was cut off after its horizon had run out, and gives the run's workers that tail. No store may then end the passed
periods with more than the tail left in it. That holds for built-in stores, PyPSA and model files, and an own solver finds the values in `Area.left_by_tail`.
The plan notes them, so `check` agrees. It is only a cap: a run may count on less than is there until the level is measured. Units are [W447](w447-units-after-a-followed-tail.md).

**Test.** `test_what_the_tail_has_spent_is_not_spent_again`, whose control shows the old result, and `TestARunIsGivenTheTailThatACutOffAreaHasFollowed`.
