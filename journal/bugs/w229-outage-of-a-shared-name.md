# W229: an outage of a shared name reached only the generator

**Found by** an independent test of the connectors.

**How it showed.** A solar farm and its battery were both called `site`. The battery was published at 50 MW during the outage of
`site`.

**Cause.** PyPSA's names are unique only within a list, and the adapter took the first list.

**Fix.** `tieline outage` refuses a shared name, in any format. In a PyPSA network an outage that is already on record takes out
every component of that name, so none that is broken is planned.

**Test.** `test_a_recorded_outage_reaches_every_component_of_that_name` and `test_an_outage_of_a_shared_name_is_refused`.
