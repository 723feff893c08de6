# W2161 and U21: the baseline had foresight

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** With the tie closed, it ramped a unit down for hours before a trip, and the gain was 25,000. Against the published flows, gains were −0.15% to −0.40% of the cost.

**Cause.** A horizon's files were spliced into one, in which later trips and forecasts were known from the start.

**Fix.** The baseline plans once for each version, on that version's file. [The benefit over days](../benefit-over-days.md) has the design.

**Test.** The placebos of `tests/past/test_benefit.py`, and `test_the_baseline_does_not_foresee_a_trip`.

**Cost.** A solve for each version with news, where a day's versions used to share one.
