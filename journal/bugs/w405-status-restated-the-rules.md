# W405: `status` passed while a run would be rejected, and praised a vote that covered none

**Found by** an independent test of the operators' tools, which saw it once.

**How it showed.** After an area had been removed from a study for today, `status` exited 0, and a plain run was rejected because the kept periods had flows on that area's tie. After a tie's outage, `status` said only how long a standing vote lasted, although no run could use it.

**Cause.** `status` repeated one of a submission's checks, and none of those on standing votes.

**Fix.** The coordinator drafts a run without options, by the code that a submission uses, on a store that only pretends to write. It puts each standing vote to `frozen.Covers`. `status` and the control room show both results, and an area's page the first. A horizon that has wholly begun is left alone, since the next run must roll it.

**Test.** `test_status_and_pages_say_that_a_run_would_be_rejected_once_an_area_has_left` and `test_status_says_that_a_standing_vote_does_not_cover_a_tripped_tie`.
