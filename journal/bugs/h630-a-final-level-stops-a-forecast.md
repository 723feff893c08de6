# H630: no CSV file could add a day behind a PyPSA store's final level

**Found by** an independent test of the fix of [W614](w614-a-new-day-lifts-a-derating.md), which had caused it. **State:** fixed.

**How it showed.** The forecast was rejected unless it set the store's level in every new hour.

**Cause.** A list that ends in a number was taken for a cap that may last. A set level with gaps is for its own period.

**Fix.** `e_set` and `state_of_charge_set` go on with `null` if they have one.

**Test.** `test_a_final_level_does_not_last_into_a_period_that_a_forecast_adds` failed first. The original case is accepted, and rolls.

**Cost.** None.
