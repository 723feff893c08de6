# L2905, L2906 and L2902: the gateway dropped statements that a run still needed

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** After a gap (L2905), or during a mistaken roll (L2906), any revision dropped an ended outage, and an
empty store opened with 400 MWh. Withdrawing two wrong corrections in turn lost the true measurement (L2902).

**Cause.** The new pruning went by the horizon in force, and took every measurement but the last for one that nobody
could withdraw.

**Fix.** An area keeps its last 200 ended outages whatever their age, and superseded measurements up to their own
limits. See [the present](../the-present.md).

**Test.** `TestNoLoadAfterAGapOrAMistakenRollDropsWhatARunMayReplay`, and the two wrong corrections in
`TestAMeasurementStaysOnRecordUntilItIsWithdrawn`.
