# B506: a report had no levels for an area with its own model

**Found by** an independent test of the clients and connectors.

**How it showed.** `Client.report().levels` was empty for a PyPSA area with stores, and `output` had the plan's internal counters.

**Cause.** `levels` read only the stores of a pglib-uc file, and `output` took every series.

**Fix.** `levels` has the stores that a network or a model file lists, and `output` leaves out the counters.

**Test.** `test_a_networks_levels_are_listed_and_its_counters_are_not`.
