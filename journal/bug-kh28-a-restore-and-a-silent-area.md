# KH28: a restore waited for an area that could know no later version

**Found by** a review of [the limits that were said to have no fix](limits-without-a-fix.md).

**How it showed.** A restored coordinator answered nothing while one admitted area was silent.

**Cause.** It waited for all replies before it looked at any.

**Fix.** After 15 s it goes on if most areas have replied, and two members have the newest version and no vote outstanding. No later one can then have committed. It gives nothing up meanwhile:
a version that lacks a tie, an area's name or a certificate waits for the silent area. That area counts as staying in the grid, and the epoch leaps by 2^20, in case it alone heard the last leaders.

**Limit.** If the others have standing votes, the silent area may have gone on alone, so the restore must wait.

**Test.** `TestARestoreGoesOnWithoutAnAreaThatCanKnowNoLaterVersion`, which was an expected failure, `TestARestoreWaitsForAnAreaThatMayHaveGoneOnAlone` and `TestNothingIsGivenUpWhileAnAreaIsSilent`.
