# W2151: the baseline shed load for a store's final level

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** With the tie closed and an outage on the first horizon, the gain was 480,000.

**Cause.** One plan served all of a horizon's versions, with the first one's brief, in which that level is hard.

**Fix.** The baseline plans with each version's own brief. [The benefit over days](../benefit-over-days.md) has the design.

**Test.** The placebos of `tests/past/test_benefit.py`.

**Cost.** A solve for each version with news, where a day's versions used to share one.
