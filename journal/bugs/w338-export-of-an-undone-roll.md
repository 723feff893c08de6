# W338: `export --day` served an undone version

**Found by** an independent test of the clients, in [the fix of W231](w231-falling-revisions.md), before any release had it.

**How it showed.** After `--back-to`, a day beyond the horizon was exported from the mistaken version.

**Cause.** The versions in force were followed from the newest that was listed. That was an abandoned one if the true newest ended too early to be listed.

**Fix.** Nothing is listed in that case.

**Test.** `test_a_receiver_that_keeps_the_highest_revision_has_the_day_in_force` now asks for days beyond the horizon too, and knows by itself which versions each one continues.
