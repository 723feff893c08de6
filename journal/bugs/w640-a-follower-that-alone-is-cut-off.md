# W640: a follower that alone has lost the coordinator says that the area is cut off (open)

**Found by** reading the fix of W621. It is shown in the simulator, and has not been tried on a real cluster.

**How it shows.** One follower of a gateway cannot reach the coordinator, while its leader can. An operator who reaches only that follower is
told that the area is cut off, and is served the plan in force. The next version does not continue that plan, so it can spend a store twice.

**Cause.** Each replica asks the coordinator for the latest version itself, but only the leader's contact decides what counts as followed.

**Not fixed, and no fix was tried.** The follower could put its question through the leader, which takes a new call between replicas. Or it
could record that it has served the plan, but then operators at different replicas would follow different plans under one record.
The first looks right. It changes the path of every read of the latest version, and so needs fault tests of its own.

**Test.** `TestAPlanIsFollowedIfAFollowerThatAloneIsCutOffServesIt`, skipped as a known issue.
