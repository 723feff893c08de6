# W2866: no measurement changed a PyPSA budget

**Found by** a reading of the manual's limits.

**How it showed.** A generator that was planned at 150 MW and measured off for three hours was still charged for 450 MWh. Nor did a budget get
back the rest after a trip, or anything for a store. A later efficiency changed what an outage had saved, and dropping the generator lost it.

**Cause.** The budget got back only the planned output in an outage's own periods, by today's file.

**Fix.** A generator is replayed from each measurement to the next, and a store counts by the steps to its openings. Both use the weights that each
period was planned with. An excess takes no more than is left, or a meter's error would have every run refused once the budget was used up.

**Test.** `tests/adapter/test_pypsa_budgets.py`.

**Limit.** A gateway keeps 2,000 superseded measurements. The periods of older ones are charged as planned, unless a roll has settled them.
