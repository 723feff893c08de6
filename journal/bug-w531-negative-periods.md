# W531: periods with negative numbers are not carried across midnight

**Found by** an independent test of the fixes to model files and gaps. **State:** open.

**How it showed.** Coal with a ramp of 10 MW stepped from 310 to 110 MW.

**Cause.** Pyomo writes `coal[-1]` as `coal(_1)`, which is read as period 1 of another series.

**Fix.** None was tried. To read the sign would rename series that stored plans have, and needs a migration. Numbering the earliest variable from 0 avoids it.

**Test.** `test_a_ramp_holds_from_a_period_with_a_negative_number` is expected to fail.
