# W920: a tiny study beside a black box at 40 s a call is not searched in time

**Found by** the differential check, most lately on seed 810129. **State:** open.

**How it shows.** It is published after 776 s, 7.4% too dear and with 40 MW shed needlessly.

**Cause.** Pricing takes six of its twenty calls. The pump takes five more on a miss of 9.9 MW, and the first agreement comes after 616 s.

| Tried | Result |
|---|---|
| A sweep, although there is time for only twenty calls | Refused. |
| The pump gives way to scouting after two calls, and not four | The same schedule, after 861 s. |

**Test.** `test_a_tiny_study_beside_a_slow_black_box_is_nearly_the_cheapest` is expected to fail.
