# W335 and B334: a restore ignored what a leaving area knew

**Found by** an independent record of clients' requests under faults.

**How it showed.** An area had agreed to leave, and was still in the grid. A restore of the coordinator alone then made 96 numbers void for nothing (B334).
If the only other area was restored too, numbers that had committed on the leaving area's standing vote were used again (W335).

**Cause.** One flag said both that versions may commit without an area, and that its store is too new to know its votes.

**Fix.** A leaving area says whether it still knows its votes. If so it does not count as having forgotten any, and the numbers that its standing vote allows are passed over.

**Limit.** An area that has really been taken out of the grid knows nothing of later versions, so it cannot keep their numbers from being used again.

**Test.** `TestAnAreaThatHasAgreedToLeaveStillKnowsItsVotes`.
