# W619: no OUTAGE for a store that only held reserve

**State:** fixed.

**Found by** an independent test of the connectors and the pages.

**How it showed.** An idle battery held all of an area's reserve, and tripped. The page raised only the quiet OUTDATED.

**Cause.** A store counted as in use only by its net output.

**Fix.** It now counts by its charging, or by its discharging and its reserve, whichever is more.

**Cost.** None is known.

**Test.** `test_a_store_that_only_holds_reserve_is_in_use` failed first.
