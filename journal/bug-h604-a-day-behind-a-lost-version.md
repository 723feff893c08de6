# H604: a gateway cannot export a day once any old version is lost

**State:** open.

**Found by** an independent test of H600's fix, which did not cause it.

**How it showed.** With versions 1 and 2 given up as lost and the coordinator stopped, an operator's `export --day` for the seventh day ended with status 4.

**Cause.** A gateway keeps no list of abandoned horizons, so the client pages through all its versions.

**Fix.** None has been tried. To stop at the first lost version could miss an abandoned horizon, and so give the day a revision that was used before.

**Test.** `test_a_late_day_needs_no_version_that_was_lost_long_ago` is expected to fail.
