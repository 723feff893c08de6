# W326: a PyPSA unit that is not committable never ramped down to an outage

**Found by** an independent test of the connectors.

**How it showed.** It fell by 260 MW in one period, with a ramp limit of 30 and 16 periods of notice.

**Cause.** Its ramp limit was lifted at every outage.

**Fix.** By [the common rules](w224-pypsa-trips-at-once.md) it trips only if it cannot ramp down.

**Test.** `test_a_unit_that_is_not_committable_ramps_down_if_there_is_time`.
