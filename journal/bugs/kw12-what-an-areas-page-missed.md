# KW12: an area's page missed refusals, their reasons, and its ties' outages

**Found by** the authors of [the page](../a-page-that-does-not-mislead.md), who recorded it as the cost of adding no message to the border.

**How it showed.** A tie had tripped, or a run had been refused while the gateway was down, and the area's page was green.

**Cause.** A gateway heard of the grid only in a run's brief, and of a run's end only that it had ended.

**Fix.** The gateway asks the coordinator for [a bulletin](../news-for-an-areas-page.md). The page raises OUTAGE, LIMIT and OUTDATED for its ties by the control
room's own code, and REFUSED with the kind of refusal and whether this area was the cause. It says UNCHECKED if the coordinator has not answered for 20 s.

**Tests.** `test_an_areas_page_says_that_its_tie_is_out` and `test_an_areas_page_gives_the_reason_for_a_run_that_never_reached_it` were expected failures.
The second wanted the dispatcher's very words, which can name who else was slow, and now wants the cause. `test_an_area_is_told_nothing_of_anothers_tie` is new.

**Cost.** The coordinator can tell when an area's page is open.
