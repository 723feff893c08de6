# W240: no LIMIT alarm for a shared limit or a unit

**Found by** an independent trial of the pages in Chromium. A shared limit was lowered below its flow, with no alarm
and the old limit in the table. A unit that was derated below its plan raised only OUTDATED.

**Cause.** The coordinator compared only ties, and the gateway only outages.

**Fix.** `GetChanges` lists the shared limits that differ. The page raises LIMIT or OUTDATED, and its table has today's
limit where that is broken.

Only Python can place an area's series on a horizon under a scenario's patch, and a copy of those rules in Go would drift. So once the files
have changed, the page asks a worker for each unit's limits, and compares them with the plan that it shows. The question names the files by
their digest, so an answer is never out of date. It covers thermal units with their reserve, renewables and stores, and PyPSA's generators, storage units and links.
If a worker cannot place the new file, or none answers for 20 s, the page says UNCHECKED. A model file and an own solver name no units, so they get only OUTDATED.

**Tests.** `test_a_shared_limit_that_changes_is_marked_until_the_next_run`, `test_a_unit_that_is_derated_below_its_plan_is_over_its_limit`, which was an expected failure,
`test_a_forecast_that_leaves_out_the_past_still_has_its_limits_checked` and `test_a_pypsa_generator_that_is_derated_is_over_its_limit`.

**Cost.** While a page is open, a worker reads each new revision once, at the lowest priority.
