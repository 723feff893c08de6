# L2706 and W2703: `run --back-to` forgot what only abandoned plans had counted

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** A store's outage that `--over` had ended (L2706), and a unit's measurement with four later ones
(W2703), no longer counted in a run that went back.

**Cause.** The gateway had dropped both. They lived on only in the notes of the plans that the run left behind.

**Fix.** The gateway keeps them, and each run replays them. See [the present](../the-present.md).

**Test.** `TestADroppedOutageKeepsTheTimeThatItHasLasted`, and `TestPruningChangesNoMeasurementThatARunCounts`.
