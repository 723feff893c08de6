# W505: a budget was charged with what its name had once limited

**Found by** an independent test of the clients and connectors.

**How it showed.** A PyPSA constraint was changed from coal to gas. The 640 MWh of coal that had been burnt counted against the gas.

**Cause.** A plan's counters of a budget went by its name alone.

**Fix.** A plan also records what the budget limits. If that has changed, the past is counted again from the published outputs, as for a new constraint.

The same test corrected an emission factor, and the past stayed counted at the old one. That is unchanged, and now documented. A file cannot say whether the factor was wrong or the fuel has changed, and the counters exist so that a
unit's past use outlasts changes to it. Renaming the constraint counts the past again.

**Test.** `test_a_budget_that_now_limits_another_fuel_is_not_charged_with_the_old_one`.
