# W37: the page held kept periods to limits that came later

**State:** fixed.

**How it showed.** A tie's outage was recorded without `--from`, and an intraday run followed. For the hours that the run had kept, in which the tie carried 200 MW, the version's
limits were 0, so the page called the tie out of service and hid its prices. After a derating it gave a loading of 225%.

**Cause.** A version has the limits of its own run, which ignores them before its first open period. The page did not.

**Fix.** Where a kept flow is outside those limits, the page says that the limit and the loading are not known.

**Test.** `test_a_kept_period_is_not_held_to_limits_that_came_later`, which failed first.

**Cost.** None. A later limit that admits the kept flow is still shown, as what the grid now says of that period. The earlier version has the limit that it was planned under.

**A second reader** gave `detail.js` a real version that followed an outage. The last kept period had no limit, and the first open one was out of service.
