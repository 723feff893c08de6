# H15: A unit that had been on for ever stopped every roll

**State:** fixed.

A `time_up_t0` of 2147483647 is the largest that a file may have. A roll added the periods that had passed, and the sum did not fit
the plan's `initial`. The count now stops at that number, for times on and off. No minimum time can be longer, so nothing is lost.

**Test:** `test_a_unit_that_has_been_on_for_ever_can_roll`. **Cost:** none.

**A second reader** tried the same number in the other counts. A `time_up_minimum` of 2147483647 made the plain model and `tieline central` ask for 16 GiB.
Solvers now get at most one period more than the horizon: `test_a_minimum_up_time_of_for_ever_reaches_the_solvers_as_one_beyond_the_horizon`.
