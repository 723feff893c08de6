# W322: a restore let the length of the periods change

**Found by** an independent record of clients' requests under faults.

**How it showed.** After a restore from before the first run, a grid of quarter-hours was accepted, and the next run kept the past hours' flows as quarter-hours.

**Cause.** The first run fixes the periods in a record of its own, which the recovery did not rebuild.

**Fix.** If the backup lacks that record, the recovery writes it from the latest version.

**Test.** `TestThePeriodsStayFixedThoughTheBackupIsOlderThanTheFirstRun`.
Each Go test here was later seen to fail on the commit before the fix.
