# B612: the advice after a gateway's restore left out the stores' levels

**Found by** an independent test of restores, as a lead. **State:** fixed.

**How it showed.** `status` advised a run with `--start`. In an area with stores that run is refused until the file gives their levels.

**Cause.** The advice named only the dispatcher's part.

**Fix.** It now names the area's part too. The words are the same for every area, since the coordinator must not learn which have stores.

**Test.** `test_status_says_that_a_restored_area_has_no_past_to_keep` failed before, on the new assertion.

**Cost.** None: only texts changed.
