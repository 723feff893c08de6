# W239: after a gateway's restore, `status` passed while every ordinary run was refused

**Found by** an independent test of the administrator's tools.

**How it showed.** With a study for today and a backup that was one version old, `status` said that the cluster could take a run. Each was refused, since the area had no plan for the periods to keep.

**Cause.** `status` asked each area whether it accepted the next run's ties, but not whether it had its past.

**Fix.** The same question names the version whose periods the run would keep. The gateway looks that plan up as it does for a run. The dispatcher and the area's operator are both told the cure.

**Test.** `test_status_says_that_a_restored_area_has_no_past_to_keep`.
It was later seen to fail at a60cfe41.
