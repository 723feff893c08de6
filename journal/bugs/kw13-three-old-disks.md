# KW13: a coordinator of three on old disks named an old version as the latest

**Found by** a review of [the limits that were said to have no fix](../limits-without-a-fix.md#a-majority-of-wrong-clocks-or-of-old-disks).

**How it showed.** All three disks were put back to copies from before version 2. Each replica then gave version 1 as the latest.

**Cause.** Only a group of one asked the areas after its start.

**Fix.** Every replica starts in doubt. The leader's ends when the areas confirm its latest version. Another's ends when, after a read through the group, a replica
that is no longer in doubt says so. So replicas that restart one at a time need no area. Nor does a group in its first epoch, which has only just drawn its identity.

A group of one waits for proof: an area with no vote outstanding, or else all areas. The same rule would have given every group [H37](../standing-votes.md), and stopped its runs
after a power cut during an absence. So a larger group also goes on one second after the first reply, if no area that has replied has a later version, or a vote in a run that the ledger lacks. Its runs never wait for this.

**Cost.** After all its replicas have been down together, the coordinator serves versions by number only, until one area has replied. During an upgrade that is the first upgraded gateway.

**Limit.** If the only areas to reply were absent from the lost versions, or await a run that the old disks have open, they say what they would after a plain power cut. The first promise excludes a majority of old disks,
and the group must go on without an absent area, so it believes them.

**Tests.** `TestACoordinatorOfThreeOnOldDisksDoesNotServeAnOldVersionAsTheLatest` failed first. `TestACoordinatorOfThreeNamesTheLatestVersionAfterRestartsDuringAnAbsence` has the ordinary cases.
