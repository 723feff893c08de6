# W2701: `run --back-to` changed periods that had passed

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** Version 2 planned the day anew, two of its periods passed, and version 3 rolled too far. `run
--back-to 1` put version 1's flows into those periods without asking.

**Cause.** The run was compared only with the latest version, whose horizon lay ahead. A test of the simulator had this
very history, and expected the run to commit.

**Fix.** The submission finds the version that opens earliest among those that lead to the latest, and stores it with
the run. The leader checks that too, whenever a gate closes.

**Test.** `TestARunThatGoesBackChangesNoClosedPeriodUnlessItSaysSo`.

**Cost.** Such a submission reads each version since the one that it names.
