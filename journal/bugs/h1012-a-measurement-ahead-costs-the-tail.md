# H1012: a measurement that lies ahead costs a vote its tail

**State:** narrower, and open.

**Found by** an independent test of the real state.

**How it showed.** A unit was measured for the horizon's last period, which the run did not count. The area then found
no tail, and revoked its vote.

**Cause.** The tail was planned from the plan's state, and judged from the next roll's, which counts the measurement.

**Fix.** If that tail is not valid, one is planned from the measured state. That ends the bug where the roll keeps no
period of the plan, as with a horizon of one day.

**Test.** `test_a_measurement_that_lies_ahead_revokes_no_vote`.
`test_a_store_that_is_measured_ahead_of_its_plan_still_has_a_tail` is expected to fail.

**What is left.** Where the roll keeps periods, a store that is off its plan in them has no valid tail. The vote would have to
cover the roll only from a later period, which needs a new plan for those periods too.
