# H2901 and H2913: no measurement was accepted after a mistaken roll

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** After a roll by more than a horizon, a measurement of this very hour was "too old to count", so the
manual's undo failed.

**Cause.** The bound was one horizon before the mistaken start.

**Fix.** It is one horizon before the start before the last roll, as the worker's is.
Two mistaken rolls then did the same (H2913), so a live study's bound is never later than one horizon before the clock.

**Test.** `TestNoLoadAfterAGapOrAMistakenRollDropsWhatARunMayReplay`, and
`TestALiveStudyTakesAMeasurementOfThisHourHoweverFarItHasRolled`.

**Cost.** After two mistaken rolls in a study of other days, measure once the run has gone back.
