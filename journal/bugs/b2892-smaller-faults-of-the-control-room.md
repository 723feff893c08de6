# B2892: smaller faults of the control room

**State:** fixed.

**Found by** an independent test of the pages.

| How it showed | Fix |
|---|---|
| "Start a run…" gave no warning of a run that the page knew would be declined. | Its confirmation has the first such obstacle. |
| The bar was red for an area's files, but named no area, and that area's dot was green. | Both follow the obstacle's area. |
| An area that had yet to join turned the bar red, although runs committed. | It is amber, unless readiness names the area. |
| A paused area was "not connected" in the bar, and "connected but silent" in Health. | The bar says "out of reach", which is true of both. |
| "With half of the congestion income" read as a second total. | It is "of which from congestion". |
| On a phone the page scrolled sideways, and large text cut off the replicas' names. | The list of comparisons is narrower there, and the replicas' columns follow the text's size. |

**Tests.** `test_a_file_that_begins_too_late_is_red_everywhere_and_explained_only_at_home`, `test_a_run_is_followed_to_its_refusal` and `test_the_control_room_fits_a_phone`. The others have none.
