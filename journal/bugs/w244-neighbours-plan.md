# W244: an unread version got its neighbour's plan

**Found by** an independent test of disks and archives.

**How it showed.** With W243's trigger, a version from after a trip had the plan from before it.

**Cause.** The plan was taken from the nearest version that had one.

**Fix.** An unread version gets the vote's own plans by a record that is made at its installation, and only if the area has had no others. Otherwise its plan is `not_found`: neither its time nor its kept periods were known when the later plans had to be fixed. Unread versions from before the upgrade have no such record.

**Tests.** `TestAVersionThatWasPassedOverGetsNoNeighboursPlan`.
