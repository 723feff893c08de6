# H435: tomorrow's forecast broke a scenario that set one hour of a constant

**Found by** an independent test of the clients.

**How it showed.** The what-if was refused, because the scenario's list had only today's periods.

**Cause.** Only own formats lengthened such a series by its noted value.

**Fix.** pglib-uc files do so too, by the same function. This costs nothing.

**Test.** `test_a_scenarios_constant_follows_a_file_that_a_forecast_has_lengthened`
