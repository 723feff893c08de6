# H2705: one replica of a gateway stopped all runs

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** The leader's log hung, and it was then cut off from its peers. They elected another, but the worker
stayed with it, and runs were refused at their deadlines.

**Cause.** A replica whose disk keeps it waiting gave way only to a peer that it reached. Raft's own step-down was stuck
in the same write.

**Fix.** It also gives way while it reaches no majority.

**Test.** `TestALeaderWhoseLogHangsGivesWayThoughItReachesNobody`.
