# U3: a withdrawal took every measurement after the latest run

**State:** fixed.

**Found by** a reading of the journal and the manual, and then shown on a cluster.

**How it showed.** The latest run opened at 06:00. A true measurement for 07:00 was withdrawn with a wrong one for
08:00.

**Cause.** Without the clock, the latest first open period stood for the present, although measurements are stated
before the run that needs them.

**Fix.** Outside a live study, `null` takes the last stated and no other. See [the present](../the-present.md).

**Test.** `TestAWithdrawalTakesNoMeasurementWhoseTimeHasPassed`.

**Cost.** In such a study only the last of two mistaken measurements can be withdrawn. The other must be corrected.
