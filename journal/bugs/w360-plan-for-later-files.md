# W360: a missed version got a plan for files from after its commit

**Found by** the fault harness, with absences and revisions, in the first draft of [the design](../frozen-plans.md).

**How it showed.** A cut-off area's files changed five times before a worker had planned. Four versions of that time got the plan for the last files,
which began only after their first open periods.

**Cause.** Changes that overtook a replan were merged into it, and its first period was taken when the job began.

**Fix.** Each change is listed with its files. An overtaken one is planned for on the return, if a version needs it. A replan begins with the
first period that had not begun at its change.

**Test.** `TestAVersionBetweenTwoQuickChangesGetsAPlanForTheFirst`.
