# W2410: after a withdrawal, a store passed empty and full

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A store of 400 MWh was published as giving 800, and a lake at -400.

**Cause.** The level was clipped only from a reading or an outage on, and a withdrawal left neither.

**Fix.** [One replay](../one-replay.md) has one rule for a period, which always stops at empty and at full.

**Test.** The random histories of `tests/past`.
