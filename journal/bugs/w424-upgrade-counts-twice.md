# W424: after the upgrade, a measurement was counted twice, or lost

**Found by** an independent test of the operator's tools.

**How it showed.** A lake that had been measured 90 MWh below its plan lost another 90. With a file that lacked the measurement, 1,000 MWh were drawn from 100.

**Cause.** A stored plan has no account, and a step within one period's inflow passed for spill.

**Fix.** The measurement is followed as the earlier builds did it. The period that ends at just that level is the one from which it was counted. The gateway's record supplies a measurement that the file has lost.

**Test.** `test_a_stored_plans_step_is_not_taken_for_spill`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** If the plan also spilled in that very period, the earlier guess still applies.
