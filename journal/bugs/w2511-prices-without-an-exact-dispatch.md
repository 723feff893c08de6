# W2511: a held run published prices for periods with no exact dispatch

**Found by** an independent test of meshed grids. **State:** open.

**How it showed.** `check --prices` rejected the version, whose frozen flows missed the loop law in four of six periods.

**Cause.** By reading, the joint dispatch takes a held area's evened market flows and accepts 0.3 MW, while the check takes the true ones and accepts 0.1 MW.

**Fix.** None. The case passed when it was run again after other changes, with an evening of up to 0.12 MW, but its five timed updates never give the same flows twice. Withholding prices wherever the evening is not zero would leave nearly every held run without any.

**Test.** None.
