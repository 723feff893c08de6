# H604: a gateway could not export a day once any old version was lost

**State:** fixed.

**Found by** an independent test of H600's fix, which did not cause it.

**How it showed.** With versions 1 and 2 given up as lost and the coordinator stopped, an operator's `export --day` for the seventh day ended with status 4.

**Cause.** A gateway kept no list of abandoned horizons, so the client paged through all its versions.

**Fix.** A gateway now records each abandoned horizon as it installs the version that goes back, as the coordinator does, and never archives that record.
It cannot do so for a version that it passes over unread, or for one that goes back from behind a void number. `unlisted_through` then says how far its list may be incomplete, and the client pages through only those versions.

**Not chosen.** To stop at the first lost version could miss an abandoned horizon, and so give the day a revision that was used before.

**Cost.** One more read in a gateway's `ListVersions`, and in installing a version that goes back. The time was not measured.
Neither list has the runs that went back before the upgrade from a60cfe41, so a gateway now counts a day's revisions as the coordinator does.

**What remains.** The export still fails, naming the loss, if a lost version is one of those that must be paged through.

**Test.** `test_a_late_day_needs_no_version_that_was_lost_long_ago` failed first. It now runs on a cluster, since its stand-in for a gateway had no list.
`TestAnAreaListsEachAbandonedHorizonOrSaysThatItCannot` and `test_the_horizons_that_a_gateway_does_not_list_are_sought_in_its_versions` cover the two halves.

**A related lead is no bug.** A page of `ListVersions` that would begin with a lost version fails, [on purpose](h600-lost-versions-hide-the-newest.md). By reading, each caller asks for that page only if it needs the lost version:
`diff` for the one before, *History* when it is asked for older ones, and `export --day` for a day whose revision the lost number may have raised. An empty page would turn each error into a wrong answer.
