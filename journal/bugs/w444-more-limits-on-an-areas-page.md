# W444: an area's page missed a lowered shared limit, and a unit that had been removed

**Found by** an independent test of the fixes to the pages.

**How it showed.** A shared limit went from 100 to 10 MW under a flow of 60, with no alarm on the area's own page. A running unit that was removed from the file raised only OUTDATED.

**Cause.** The bulletin had only ties, and the page skipped a unit for which the worker gave no limits.

**Fix.** The bulletin names each changed limit on the area's ties. It has the figures only if the limit weighs on no other tie, so a wider one raises OUTDATED. A unit that the file no longer has counts as limited to zero.

The same test suspected two more faults, which are fixed too. A paused replica of the coordinator could cost a bulletin, so the next is now asked as well after a second. And `status` did not judge the ties' first steps, as a run does before its first round.

**Test.** `test_an_areas_page_marks_a_lowered_shared_limit_and_a_unit_that_is_gone`, `TestAPausedReplicaOfTheCoordinatorCostsNoBulletin` and `test_status_says_that_a_tie_cannot_ramp_into_the_next_run`.
