# L361: a quick vote cost a missed version its plan

**Found by** the simulator's random schedules, in the first draft of [the design](../frozen-plans.md).

**How it showed.** An area returned and at once voted in a run that the missed version had overtaken. That version never got a plan.

**Cause.** Only joining a run waited for missed plans, and a run without a past is not joined again. Its version replaced the standing plans.

**Fix.** The write that prepares a plan requires that its base version has one.

**Test.** `TestAnOvertakenRunWaitsUntilTheMissedVersionHasItsPlan`.
