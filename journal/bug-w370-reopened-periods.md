# W370: a missed version opens periods that were planned for older files

**Found by** the fault harness, in a day with absences and outages: *feasible* and *outages*.

**How it showed.** A cut-off area recorded a unit's outage. One version without it planned from period 6, and the next from period 5. The second
had the unit at 189 MW in period 5, during the outage, and named the file that has that outage. The vote was not revoked. Runs with `rewrite_past` did the same.

**Cause.** A cut-off area plans again only once for each change, from the first period that had not begun, or from the first open period of the
version that needs the plan. A later version may open earlier periods, and the coordinator cannot know of the change.

**Still open.** No fix was tried. The area would have to plan once more on its return, from that version's first open period.

**Test.** `TestAMissedVersionThatOpensAnEarlierPeriodHasItPlannedForItsFiles` is expected to fail.
