# B210: the pages cut off or omitted reasons

**Found by** an independent trial of the pages in Chromium. A refusal's reason was cut off, the Runs card went back to
the last success, "Back at" lacked the horizon's end, and an area's page gave no reason for a tie that a shared limit
held. A tie that was out had no prices, and a comparison's last column was out of view at 1,280 px.

**Cause.** A height of two lines, a card that knew only versions, and a list of the periods' starts. A gateway did not
know the shared limits. The prices were left out on purpose, and the table's cells could not wrap.

**Fix.** All are put right. The coordinator now works out which shared limits hold an area's ties, for `explain` and, through the gateway, for the page.
That replaces the rule in Python.

**What has no fix.** A reload while the page's replica is down shows the browser's own error, and after 30 s there the tab forgets its login. The link still works.
A page cannot tell that absence from a visit elsewhere, after which it [must forget](../a-page-that-does-not-mislead.md#logging-out).

**Tests.** In `tests/page/test_alarms.py`: `test_a_refusal_stays_in_view_with_its_whole_reason`, `test_each_tie_that_is_out_has_its_own_periods`, and three that were expected failures:
`test_an_areas_page_names_the_shared_limit_that_holds_its_ties`, `test_a_tie_that_is_out_has_its_end_prices` and `test_a_comparison_fits_a_small_screen`.
`test_a_kept_period_is_not_held_to_limits_that_came_later` now expects the price of its tripped tie.
