# H314: after a roll, a PyPSA area could not plan again

**Found by** an independent test of the connectors.

**How it showed.** An outage on the horizon's second day ended in "negative dimensions are not allowed", and the area revoked its vote.

**Cause.** The adapters' checks count periods from the file's start, and the replan took that for a period of the horizon.

**Fix.** It converts them by `OwnFile.first_period`, which also tells the solver where it is.

**Tests.** `test_a_pypsa_network_that_begins_before_the_horizon_plans_again`.
