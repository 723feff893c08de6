# W586: after an upgrade, a counted measurement was counted again

**Found by** an independent test of the fix of [W557](w557-measurements-after-an-upgrade.md), which had caused it. **State:** fixed.

**How it showed.** A lake gained 360 MWh when its turbine was derated, and lost 1,080 MWh when its inflow fell.

**Cause.** Today's powers and inflow stood in for those before the stored horizon, so the stored level seemed out of the measurement's reach.

**Fix.** That fix is undone, and W557 is open again.

**Test.** `test_a_derated_store_does_not_count_a_stored_plans_measurement_again`.

**Cost.** W557.
