# H321: a shared limit on a joining area stopped every intraday run

**Found by** an independent test of the operator's tools, and an independent record of clients' requests under faults.

**How it showed.** With a least net export for an area that had yet to join, runs that kept periods were refused: no agreement exists.

**Cause.** Such runs leave out the area and its weights, but kept the limit, which became 0 <= -20.

**Fix.** A limit that weighs nothing else waits with the area. One that also weighs old ties still binds, with the new flows at
zero. Those are the true flows, so a version that ignored it would break a limit that is in force.

**Test.** `TestALimitOnAnAreaThatWaitsToJoinWaitsWithIt`.
