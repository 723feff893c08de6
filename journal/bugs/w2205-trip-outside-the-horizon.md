# W2205, W2407 and W2201: a trip outside the known horizon corrected nothing

**State:** fixed.

**Found by** an independent test of the core under faults, and an independent test of what a run continues from.

**How it showed.** `tieline outage pump` after an early roll to tomorrow (W2205, W2407), or in a cut-off area whose
horizon had rolled (W2201). The empty store opened with energy, and the plan discharged it.

**Cause.** The client wrote `x-actual_from` only if its own clock lay within the horizon that it knew.

**Fix.** In a live study a trip always corrects from the gateway's clock. See [the present](../the-present.md).

**Test.** `test_a_trip_corrects_from_the_present_wherever_the_horizon_lies`.
