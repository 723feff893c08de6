# W2153: a unit that was measured off ran on in the baseline

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** With the tie closed, the gain was −67,500.

**Cause.** Units' measurements were dropped, since the baseline's units have another course.

**Fix.** What was measured, less what was planned, is a correction for the baseline too. [The benefit over days](../benefit-over-days.md) has the design.

**Test.** The placebos of `tests/past/test_benefit.py`, and `test_a_unit_that_is_measured_off_against_its_plan_is_off_in_the_baseline`.
