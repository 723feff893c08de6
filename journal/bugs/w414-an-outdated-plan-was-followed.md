# W414: an outdated plan counted as followed

**Found by** an independent test of the core on real processes.

**How it showed.** A forecast's new plan saved a lake, but the published plan emptied it. After a break of 8 s the next version drew that water again.

**Cause.** An outdated plan only got a successor. If that failed, it was still the newest.

**Fix.** It is recorded as outdated, and is then never served or continued: see [the rule for what is followed](../frozen-plans.md#what-is-followed).

**Test.** `TestAnOutdatedPlanIsNeitherServedNorFollowed`.
