# KH22: one wrong clock and one dead replica stop all runs

**State:** open.

**Found by** a review of [the limits that were said to have no fix](../limits-without-a-fix.md).

**Cause.** Nothing is decided unless a majority of the clocks agree, and the two that are left do not.

**What was tried.** While a replica was silent, `clock.Group.Now` returned the interval that spans both readings, however wide. The run beside a slow clock then ended.
But in the simulator's seed 13 a run was stamped as decided 20 minutes ahead, and another as submitted 20 minutes back. Such a time also says which periods have begun.
That trades a wait for wrong answers, so it was undone.

**Not tried.** Since [KW14](kw14-clocks-that-are-wrong-alike.md) the leader knows the areas' clocks to the second. They could say which of two clocks is far off, if every replica were told.

**Test.** `TestARunCommitsBesideASlowClockAndADeadReplica` is expected to fail.
