# W241: the pages were green while an area would decline the next run

**Found by** an independent trial of the pages in Chromium. A dispatcher widened a tie that the areas had not accepted,
and only `status` said so.

**Cause.** The pages never asked.

**Fix.** The control room makes the call that `status` makes. Each call is a question to every gateway, so a page asks
once a minute, and within 5 s of a new grid, version or attendance, and every 5 s while an area objects. It is still
open for operators: the coordinator does not tell them, and a gateway does not know the next grid.

**Tests.** In `tests/page/test_alarms.py`: `test_the_control_room_says_that_an_area_would_decline_the_next_run`, and as
an expected failure `test_an_areas_page_says_that_it_would_decline_the_next_run`.
