# W479: a roll refills unlisted lakes if a row adds up their levels

**Found by** an independent test of the fix of H453.

**How it showed.** In a daily model file without `stores`, lakes that may spill gave 3,000 MWh of their 1,500.

**Cause.** `Shape._could_be_level` took any series in an equation of one period with three terms for an output.

**Fix.** A series is an output only if equations within one period join it to the exports. Even then it may be a level, if a flow that leads to the exports drains it, as when a lake's head adds to its power.

**Test.** `test_unlisted_lakes_are_not_refilled_because_a_row_adds_them_up`, which failed before, and `test_an_unlisted_lake_is_not_refilled_because_its_head_adds_to_the_power`.

**Cost and limits.** It is still a guess, which now errs towards a refusal that names `stores`: a ramp with a reserve, on a quantity that no equation joins to the exports, passes for a lake.
