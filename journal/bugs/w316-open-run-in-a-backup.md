# W316: a run that was open in the backup got its old horizon back

**Found by** an independent record of clients' requests under faults.

**How it showed.** After the coordinator's restore, `export --day` had the version in force a day off.

**Cause.** The run had followed a roll since the backup. The recovery gave the backup's record an outcome, and left its start and its first period as they were.

**Fix.** Those and the deadline now come from the signed version, as for a run that the backup lacks. The grid's revision, which may have changed too, becomes unknown.

**Test.** `TestARunThatWasOpenInTheBackupIsDescribedAsItCommitted`.
Each Go test here was later seen to fail on the commit before the fix.
