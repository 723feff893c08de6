# W508: a missed version got a plan from before an acknowledged outage

**Found by** an independent record of clients' requests.

**How it showed.** A gateway went down just after recording an outage, and a forecast arrived as it returned. The version that it had missed ran the unit throughout that outage.

**Cause.** Only the leader listed new files for a vote, twice a second. Files that were replaced between two of its looks were never listed, however long they had been in force.

**Fix.** Whoever replaces the files first lists the outgoing ones, if no leader has. To list the new ones in their own write would not fit the largest files, and would need the leader's time for every load.
That entry is dated by the audit log and the clocks' offset at the vote. A load in an area with a standing vote takes a few more reads.

**Test.** `TestAMissedVersionGetsFilesThatNoLeaderHasSeen`, which failed before.
