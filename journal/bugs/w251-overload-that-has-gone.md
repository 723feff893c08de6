# W251: a kept plan reported an overload that had gone

**Found by** an independent test on a cluster, from a lead in the validator.

**How it showed.** After a line's rating was raised, the next version still had an `overload_mw` of 10, warned of it, and was charged for it.

**Cause.** The validator rejects only an understated overload, so the old plan stood.

**Fix.** A plan that overstates its overloads no longer stands, and the area makes a new one. The same rule, `may_be_bettered`, holds when an area plans again for its standing vote,
which is the only way to be held on new files. An exception for held areas was deleted: no run calls their workers.

**Tests.** `test_an_overload_that_a_new_rating_has_removed_is_not_published_again` and `test_a_held_area_reports_no_overload_that_a_new_rating_has_removed`.
