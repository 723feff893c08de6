# W370: a missed version opened periods that were planned for older files

**Found by** the fault harness, in a day with absences and outages: *feasible* and *outages*.

**How it showed.** A cut-off area recorded a unit's outage. One version without it planned from period 6, and the next from period 5. The second
had the unit at 189 MW in period 5, during the outage, and named the file that has that outage.

**Cause.** A cut-off area planned again only once for each change, from the first period that had not begun. Nothing compared that period with a
missed version's, and the coordinator cannot know of the change.

**Fix.** `choosePlans` takes only a plan that was confirmed for all of the version's open periods. If the area's begins too late, a worker plans the
same files once more, from the version's first open period. That plan is for this version alone: the area never followed it, so later versions and
the next run still continue the plan in force. If there is none, the version has the last plan that covers it, as when the flows cannot be met.
It costs one more solve on the return for each such version, for which the next run waits.

**Test.** `TestAMissedVersionThatOpensAnEarlierPeriodHasItPlannedForItsFiles`, which failed before, and the others in `reopened_stories_test.go`.
