# W38: a recovered version could claim a gap bound of 0

**State:** fixed.

**How it showed.** By reading, and then in a test. If a restored coordinator recovered a version that has no [origin](l15-uncommitted-tail-and-lost-keys.md), as those of earlier releases have not,
`GetDetail`, `ListVersions` and Python's `Schedule.gap_bound` gave it a bound of 0, which says that it is optimal.

**Cause.** The run that stands in for the lost one said that its bound was lost only if there was an origin.

**Fix.** It always says so.

**Test.** `TestARecoveredVersionWithoutAnOriginClaimsNoGapBound`, which failed first.

**Cost.** None.

**A second reader** restored a coordinator from a backup of 5489f1a that lacked a version of that build. `ListVersions` gave it no bound, and said why.
