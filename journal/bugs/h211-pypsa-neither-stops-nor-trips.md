# H211: a PyPSA unit neither stopped nor tripped

**Found by** an independent test of the connectors.

**How it showed.** A unit at 30%, with ramp limits of 0.2 and no start-up limit, had an outage one period ahead. No agreement
existed.

**Cause.** PyPSA's constraint on ramping up also binds a stop, and then asks for 80% of capacity before it. The test for a trip
did not know that.

**Fix.** The adapter follows the range of outputs that the unit can reach, and asks in each period whether both constraints allow
a stop.

**Test.** `test_a_unit_trips_if_pypsas_ramps_let_it_stop_only_from_a_higher_output`.
