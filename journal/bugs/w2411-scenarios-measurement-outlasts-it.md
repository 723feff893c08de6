# W2411: a scenario's measurement outlasted the scenario

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** After a published scenario had a lake at 900 MWh, runs without it ignored the real 100.

**Cause.** The plan's notes kept the reading, and it was the latest.

**Fix.** Plans note no measurements. A checkpoint is advanced without the scenario's.

**Test.** The random histories of `tests/past`.
