# W2207: a missed version went back to older files

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** A cut-off area adopted a plan with a tripped unit, and had a measurement one period ahead. The next
version but one got the vote's plan, and the unit jumped to 300 MW.

**Cause.** `recordFrom` passed over an adopted plan that a measurement made unfit for the version's first period. The
vote's plan fitted no better, and only did not know it.

**Fix.** The adopted plan stays.

**Test.** `TestAMissedVersionKeepsAnAdoptedPlanThatAMeasurementMakesUnfit`.

**Cost.** Such a version may have a step from the measured state. The coordinator has decided it by then, on what the
area had told it.
