# W465: after a return, the next run continued an older plan than the latest version's

**Found by** an independent test of [the fixes to frozen plans](frozen-plans.md).

**How it showed.** A gateway was down when its new plan departed. A missed version got that plan, and the area followed it after its return. The next run stated the old one as `followed`, and spent a store twice.

**Cause.** An outdated plan never counted as followed, even once the latest version had it.

**Fix.** The last missed version's plan counts as followed if it is for newer files than the area had followed. A plan is recorded whole, so its open periods before the return count too,
although nobody could read it then. Only a measured level corrects a store for those.

**Test.** `TestAnAreaThatHasReturnedFollowsItsLatestVersion`.

**Still open.** `TestAMissedVersionIsNotFollowedBeforeTheAreaReturns` is expected to fail: a period that ended before the return counts as followed.
