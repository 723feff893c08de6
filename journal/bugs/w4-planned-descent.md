# W4: An intraday run turned a tie's planned descent into a trip

**State:** fixed.

The cheapest way down to an outage uses the whole ramp. The coordinator added 0.25 MW to the last flow, for an end's own figure,
found that stranded, and lifted the ramp. The tie then fell by 500 MW in one period.

The ramp is now lifted only if the published flow is stranded by more than the 0.005 MW a step that a valid plan may be off. Without that
margin, an engine's rounding would have caused the same trip. An end whose own figure is stranded follows the schedule down:
see [W1](w1-carried-state.md).

**Tests:** `TestADescentThatIsExactlyOnTimeIsNoTrip`, `test_a_tie_that_is_ramping_down_for_an_outage_goes_on_doing_so`. **Cost:** none.

**A second reader** read the fix, and played the chains listed under [W1](w1-carried-state.md), whose events include outages of ramped ties. Nothing was found.
