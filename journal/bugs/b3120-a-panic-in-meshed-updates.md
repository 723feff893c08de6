# B3120: every update of a grid with reactances panicked

**Found by** `tests/negotiation/test_loop_law.py`, soon after the change that tries the old flows only after a small change. No release had it.

**Cause.** The estimate of what the old flows lose asked for each area's exports with its market flows. The base has no market flows until the areas have been surveyed.
The change had been tested without a meshed update, and the method's own Go tests have none.

**Fix.** `lossOfBaseFlows` reads the ties' flows alone, which is all that it needs. That test shows it.
