# L2202: a withdrawal took earlier, true measurements too

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** Once the latest horizon had ended, `"measured": null` withdrew two measurements. A lake that was
measured 10% full opened 90% full.

**Cause.** The gateway used its clock only within the installed horizon. After it, all that lay after the first open
period counted as yet to come.

**Fix.** A study that has run by the clock does so for good, and only the clock says that a measurement lies ahead. See
[the present](../the-present.md).

**Test.** `TestAWithdrawalTakesNoMeasurementWhoseTimeHasPassed`.
