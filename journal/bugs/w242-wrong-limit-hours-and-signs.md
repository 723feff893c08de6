# W242: a wrong limit, wrong hours and reversed signs

**Found by** an independent trial of the pages in Chromium. A tie that was closed one way showed the other way's limit.
An alarm gave all ties the first one's hours. A what-if had opposite signs when chosen under "Compare with". The two
pages disagreed on whether 259 of 260 MW is at the limit.

**Cause.** The limit was chosen by the sign of a flow of zero, in two places. The alarm named the other ties alone. The
comparison took whatever was chosen last as "Was". One page went by 99%, and the other by 0.5 MW.

**Fix.** Both pages use `limitOf`. Each tie or unit in an alarm has its own hours. A what-if that is compared with a
version becomes the one shown. A tie is at its limit within 1% or 0.5 MW, on both pages and in `explain`.

**Tests.** In `tests/page/test_alarms.py`: `test_a_tie_that_is_closed_one_way_is_at_that_limit`,
`test_each_tie_that_is_out_has_its_own_periods`, `test_a_what_if_has_the_same_signs_however_it_is_opened` and
`test_both_pages_agree_that_a_tie_is_at_its_limit`.
