# W241: the pages were green while an area would decline the next run

**Found by** an independent trial of the pages in Chromium. A dispatcher widened a tie that the areas had not accepted,
and only `status` said so.

**Cause.** The pages never asked. The coordinator did not tell operators, and a gateway did not know the next grid.

**Fix.** The control room makes the call that `status` makes. Each call is a question to every gateway, so a page asks
once a minute, and within 5 s of a new grid, version or attendance, and every 5 s while an area objects.
Operators may now ask too, on the page and in `status`, which used to pass while a neighbour would decline. They learn which
other area objects, as that run's refusal would tell them, but not why. All operators share two rounds of questions a second.
An area's own page gets the next grid with [the bulletin](../news-for-an-areas-page.md), and has its gateway judge that.

**Tests.** `test_the_control_room_says_that_an_area_would_decline_the_next_run`, `test_an_areas_page_says_that_it_would_decline_the_next_run`, which was an
expected failure, and `test_an_operator_is_told_that_a_neighbour_would_decline_but_not_why`.

**Cost.** An operator's `status` makes one more call, which waits up to half a second for its turn.
