# W409: a forecast could add a day to only some of a PyPSA network's series

**Found by** an independent test of the connectors.

**How it showed.** `revise` and `status` passed, and the day-ahead roll was then refused for all areas.

**Cause.** Both treated PyPSA like an operator's own format, whose lists need not be series, and went by the longest.

**Fix.** A forecast that adds a period must fill each of the network's lists, as the manual says, except those that have gaps. `status` goes by the shortest.

**Cost.** Tomorrow's load and wind must come in one file, as for pglib-uc.

**Test.** `test_a_forecast_that_adds_a_period_to_a_pypsa_network_must_fill_each_list` and `test_a_pypsa_network_ends_with_its_shortest_series`
