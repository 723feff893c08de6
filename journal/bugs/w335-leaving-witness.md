# W335 and B334: a restore ignored what a leaving area knew

**Found by** an independent record of clients' requests under faults.

**How it showed.** An area had agreed to leave, and was still in the grid. A restore of the coordinator alone then made 96 numbers void for nothing (B334).
If the only other area was restored too, numbers that had committed on the leaving area's standing vote were used again (W335).

**Cause.** One flag said both that versions may commit without an area, and that its store is too new to know its votes.

**Fix.** A leaving area says whether it still knows its votes. If so it does not count as having forgotten any, and the numbers that its standing vote allows are passed over.

**Test.** `TestAnAreaThatHasAgreedToLeaveStillKnowsItsVotes`, which was later seen to fail on the commit before the fix.

## What is left has no fix

Let an area leave and be switched off. The others commit N more versions, and then they and the coordinator all lose their disks. The backups and the departed area's disks are the same
for every N, so whichever number a restore goes on from, some N has used it. Time is no useful bound, since runs can take under a second and every void number is stored by every party.
`TestAnAreaThatHasLeftKeepsLaterNumbersFromBeingUsedAgain` is expected to fail. An area that has left but still runs goes on installing versions, and those count.

The people who read the schedules do know N, but had no way to say so: `--give-up N` passed over only numbers that some area had. If no area of the grid has kept its disks, it now makes
every number up to N void. `TestAPersonCanGiveUpNumbersThatNoDiskKnows` failed first. To demand that option would stop every restore of a whole system, also where nobody knows more than the backups.
