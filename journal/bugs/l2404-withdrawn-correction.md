# L2404: withdrawing a correction deleted the true measurement too

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A lake was measured at 100 MWh, corrected to 555 by mistake, and the correction was withdrawn. The
next run opened at the plan's 900.

**Cause.** The gateway deleted any measurement for the same time. The first fix kept four of them.

**Fix.** A correction only hides a measurement, which stays until the correction can no longer be withdrawn.

**Test.** `TestAMeasurementStaysOnRecordUntilItIsWithdrawn` and `TestPruningChangesNoMeasurementThatARunCounts`.
