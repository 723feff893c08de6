# H2901: no measurement was accepted after a mistaken roll

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** After a roll by more than a horizon, a measurement of this very hour was "too old to count", so the
manual's undo failed.

**Cause.** The bound was one horizon before the mistaken start.

**Fix.** It is one horizon before the start before the last roll, as the worker's is.

**Test.** `TestNoLoadAfterAGapOrAMistakenRollDropsWhatARunMayReplay`.

**Cost.** After two mistaken rolls in a row, measure once the run has gone back.
