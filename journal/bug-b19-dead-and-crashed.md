# B19: A majority waits when one replica is dead and another has crashed

**State:** open. After a machine's crash, no fix keeps the promise that one bad disk loses nothing. For a crash of the process alone, one is conceivable, and has not been built.

**How it shows.** [Network faults](../docs/partitions.md) promises that a run can commit as long as a majority of every group can reach each other (P65). Let one replica of three be dead, and a second crash and
start again with a good disk. The two reach each other, and yet the group answers nothing until the first is back or replaced, or an operator runs `tielined override`. Nothing is lost, and no answer is wrong.

**Cause.** The restarted replica cannot know that its disk is not an older copy, and the dead one may be the only other to have had a write.

**Why there is no fix.** The two survivors have the same disks and memory in a history in which going on loses an acknowledged write. [Limits that have no fix](limits-without-a-fix.md) has the argument, and the ways out
that were considered. `TestBareEtcdLosesAnAcknowledgedWrite` shows what going on costs. A group of five goes on after these two faults, and so does a group of three if the second replica was stopped in order.

**Test.** `TestAMajorityGoesOnAfterACrashWhileOneMemberIsDead`, an expected failure. The page keeps its promise, and states this exception beside it.
