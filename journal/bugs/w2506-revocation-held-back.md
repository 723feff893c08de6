# W2506: the revocation of an area with loop flows was held back

**State:** fixed.

**Found by** an independent test of meshed grids.

**How it showed.** North recorded a line's outage, answered a run for 12 s, and was cut off. It was frozen as if the
line were in service, and a 200 MW tie carried 307.

**Cause.** The gateway waits up to 30 s with planning again while a run is under way, to leave the workers to that run.
For such an area the attempt could only revoke the vote.

**Fix.** What no worker can change is revoked as soon as the leader sees the files, as a withdrawn `standing_vote`
already was. Another area still waits: until it has planned, it does not know that there is anything to revoke.

**Test.** `TestNoRunUnderWayHoldsBackTheRevocationOfAnAreaThatCarriesLoopFlows`.
