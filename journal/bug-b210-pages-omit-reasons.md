# B210: the pages cut off or omitted reasons

**Found by** an independent trial of the pages in Chromium. A refusal's reason was cut off, the Runs card went back to
the last success, "Back at" lacked the horizon's end, and an area's page gave no reason for a tie that a shared limit
held.

**Cause.** A height of two lines, a card that knew only versions, and a list of the periods' starts. A gateway does not
know the shared limits.

**Fix.** The first three are put right, and the area's page points to `tieline explain`. Still open: the shared limit
on that page, the prices of a tie that is out, the comparison's last column at 1280 px, and a reload while the page's
replica is down.

**Tests.** In `tests/page/test_alarms.py`: `test_a_refusal_stays_in_view_with_its_whole_reason`,
`test_each_tie_that_is_out_has_its_own_periods`, and as an expected failure
`test_an_areas_page_names_the_shared_limit_that_holds_its_ties`.
