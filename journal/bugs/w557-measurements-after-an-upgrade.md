# W557: after an upgrade, a store's measurement was ignored

**Found by** an independent test of the upgrade from a60cfe41. **State:** open.

**How it showed.** A lake that was measured at 300 MWh gave 1,150 MWh, if the measurement was dated before the horizon of a stored roll. It gave 1,000 MWh if a stored plan had counted the measurement and a later file left it out.

**Cause.** Those plans have no accounts. They were given none of the changes of level before their horizon, so an earlier measurement was dropped. Their steps were looked for only if the file stated a measurement.

**Undone.** A fall that the powers did not explain was taken for a step, and an earlier measurement bounded the opening level by what the store could have moved since. Both took today's file for the past, and so spoilt levels that had been right ([W586](w586-a-counted-measurement-counts-again.md), [W589](w589-an-efficiency-passes-for-a-measurement.md)). A stored plan records neither its efficiencies nor the powers before its horizon.

**Failed.** Taking the changes from `rolled_from_plan_json` was exact in tests, and did nothing on a cluster: gateways send that plan only for versions from before their store's migration. To send it for others would make their runs wait for the archive. Zeros for the unknown changes would give back what the store has given since a measurement that had been counted.

**What to do.** A new measurement within the horizon mends both cases.

**Tests.** `test_a_measurement_from_before_a_stored_roll_is_followed_by_the_published_changes` and `test_a_stored_plans_step_outlasts_a_file_that_lacks_its_measurement` are expected to fail.
