# W512: a day that was read as of another day had a wrong revision

**Found by** an independent test of the Python client.

**How it showed.** `day(date, zone, as_of=<a day>)` gave revision 1 for 2, or said that no version had the day. Reproducing that showed a second case.
As of `schedule.of_area("a")`, a tie between two other areas had 0 MW for 50 in twenty hours of the day.

**Cause.** `as_of` was taken for a whole version. Its length stood for every version's horizon, and a tie that it lacked counted as idle.

**Fix.** A day keeps the schedule as of which it was read, and stands for that. Its own `version` would not do, since that is only the last to have planned it.
A copy from `of_area` notes the area, and the day then has only that area's ties.

**Test.** `test_a_day_stands_for_the_version_as_of_which_it_was_read` and `test_a_day_of_one_areas_ties_shows_no_other_tie_as_idle`, both seen to fail before.

**Cost.** A day holds one whole schedule in memory.
