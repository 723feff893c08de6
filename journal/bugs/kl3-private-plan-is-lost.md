# KL3: what an area did while cut off was lost

**Found by** reading the design of standing plans.

**How it showed.** If no version committed during the absence, the next run continued from the published plan, which the area had not followed.

**Cause.** A private plan reached a run only through a missed version.

**Fix.** A plan that is in force while the area is cut off is marked as followed, and the next run continues from it. See [the design](../frozen-plans.md). A version whose plan is no longer kept has none, where it had the vote's own.

**Tests.** `TestARunContinuesAPrivatePlanOnlyIfTheAreaWasCutOffWithIt`.
