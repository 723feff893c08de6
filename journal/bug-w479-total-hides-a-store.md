# W479: a roll refills unlisted lakes if a row adds up their levels

**Found by** an independent test of the fix of H453.

**How it showed.** In a daily model file without `stores`, lakes that may spill gave 3,000 MWh of their 1,500.

**Cause.** `Shape._could_be_level` takes any series in an equation of one period with three terms for an output.

**Still open.** No fix has been run. A balance that may spill has the form of a ramp, so to narrow the check is one more guess, and to drop it brings back H453.

**Way around.** List the levels in `stores`.

**Test.** `test_unlisted_lakes_are_not_refilled_because_a_row_adds_them_up` is expected to fail. It passes without that row.
