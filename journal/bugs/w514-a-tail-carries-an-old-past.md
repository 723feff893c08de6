# W514: a tail that was used again carried a long model's outdated past

**Found by** an independent test of the connectors, by reading. A test of the worker's task confirmed it. It was not run on a cluster.

**How it showed.** An hour was planned again, at 30 MW for 100. The standing vote's tail still carried 100, which a week's budget would later have counted.

**Cause.** The old tail is joined to the new plan if the check passes, and the check left out the series under `history/`.

**Fix.** It compares them with the plan's own past, so such a tail is planned anew.

**Test.** `test_a_tail_that_is_used_again_carries_no_outdated_past`, which failed before.
