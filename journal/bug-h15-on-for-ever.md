# H15: A unit that had been on for ever stopped every roll

**State:** fixed.

A `time_up_t0` of 2147483647 is the largest that a file may have. A roll added the periods that had passed, and the sum did not fit
the plan's `initial`. The count now stops at that number, for times on and off. No minimum time can be longer, so nothing is lost.

**Test:** `test_a_unit_that_has_been_on_for_ever_can_roll`. **Cost:** none.
