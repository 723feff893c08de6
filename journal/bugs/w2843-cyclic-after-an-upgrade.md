# W2843: a store that was made cyclic after an earlier release's plan closed its cycle at 0

**Found by** the fix of [W2453](w2453-store-made-cyclic.md), as what it left.

**How it showed.** The second run from the same period drained the store.

**Cause.** The cycle's counter is 0 in kept periods that lacked it, and an earlier release's plan may have a true closing level of 0. Neither has a mark.

**Fix.** Plans mark the cyclic periods, but a cycle that an earlier release began stays without any mark. So a counter counts if its last period is
marked, or if the plan has no such series at all.

**Test.** `test_a_store_that_is_made_cyclic_after_an_earlier_releases_plan_keeps_its_level`, and `test_a_cycle_that_an_earlier_release_began_empty_closes_so`.
