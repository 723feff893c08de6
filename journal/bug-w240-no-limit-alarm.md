# W240: no LIMIT alarm for a shared limit or a unit

**Found by** an independent trial of the pages in Chromium. A shared limit was lowered below its flow, with no alarm
and the old limit in the table. A unit that was derated below its plan raised only OUTDATED.

**Cause.** The coordinator compared only ties, and the gateway only outages.

**Fix.** `GetChanges` lists the shared limits that differ. The page raises LIMIT or OUTDATED, and its table has today's
limit where that is broken. The unit is still open: only Python can place an area's series on a horizon under a
scenario's patch, so it needs a new question to a worker. A copy of those rules in Go would drift.

**Tests.** In `tests/page/test_alarms.py`: `test_a_shared_limit_that_changes_is_marked_until_the_next_run`, and as an
expected failure `test_a_unit_that_is_derated_below_its_plan_is_over_its_limit`.
