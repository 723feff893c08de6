# W557: after an upgrade, a store's measurement was ignored

**Found by** an independent test of the upgrade from a60cfe41. **State:** partly fixed.

**How it showed.** A lake that was measured at 300 MWh gave 1,150 MWh, if the measurement was dated before the horizon of a stored roll. It gave 1,000 MWh if a stored plan had counted the measurement and a later file left it out.

**Cause.** Those plans have no accounts. They were given none of the changes of level before their horizon, so an earlier measurement was dropped. Their steps were looked for only if the file stated a measurement.

**Fix.** Without a measurement in the horizon, a fall that the powers do not explain is a step. If the store's powers cannot lead from an earlier measurement to the plan's opening level, the nearest level that they reach stands in. The true one is within that reach, so this only lessens the error. A version that was stored without accounts is still checked as it was made.

**Failed.** Taking the changes from `rolled_from_plan_json` was exact in tests, and did nothing on a cluster: gateways send that plan only for versions from before their store's migration. To send it for others would make their runs wait for the archive. Zeros for the unknown changes would give back what the store has given since a measurement that had been counted.

**Open.** The level can be off by what the store can move between such a measurement and the horizon's start. A run from the very period of a stored rise opens at the lower level unless the file states the measurement, since a rise cannot be told from an inflow that was forecast then. A new measurement within the horizon mends both.

**Tests.** `test_a_measurement_from_before_a_stored_roll_bounds_the_level` and `test_a_stored_plans_step_outlasts_a_file_that_lacks_its_measurement` failed first. `test_a_measurement_from_before_a_stored_roll_is_followed_by_the_published_changes` is expected to fail. The cost in time was not measured.
