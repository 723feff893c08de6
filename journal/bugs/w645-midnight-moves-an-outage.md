# W645: a study's first `start` moved its outages

**Found by** an independent test of the fix of [W631](w631-first-start-moves-outages.md), which had caused it.

**How it showed.** A study without times had a recorded outage in periods 10 to 13. Once its grid and file had a start at 06:00 UTC, the unit was off in periods 4 to 7 of every day, and ran in 10 to 13. In a PyPSA area, an outage without an end began anew with each day's file.

**Cause.** That fix gave `"counted_from": "midnight"` to every outage by period that a file with a start took over from one without. In runs without times the periods had never counted from midnight. The outage also never got a date afterwards, and the PyPSA adapter has no rule for an undated one that began earlier.

**Fix.** The fix of W631 is undone, after a narrower one failed too (see there). No release has stored the value.

**Tests.** `test_a_studys_first_start_leaves_an_outage_in_its_periods`, `test_a_files_first_start_brings_no_outage_of_tomorrow_forward`, `test_an_outage_by_period_does_not_begin_anew_with_each_start` and `TestAnUndatedOutageCountsFromItsFilesFirstStart` all failed before.

**Cost.** W631 is open again. It is the lesser bug: it takes a file that gets its start later than its study, while W645 came with a study's first start.
