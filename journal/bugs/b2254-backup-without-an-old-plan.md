# B2254: A backup succeeded without a plan that an earlier release had archived

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A plan's file from 01ec76e4 was deleted. The backup succeeded, and `--keep 0` deleted the one that
had the plan.

**Cause.** A missing file counted as lost only if its version's file listed it, and those of format 7 list nothing.
Also, one `lost-through-N` made a backup leave out the intact files of a version whose own file had gone.

**Fix.** A version without a list for which the area voted must have a plan. A backup passes over only the files that
are missing and given up. A restore to a shared folder gives old files their lists, as one to own files did. Listing the
files at the upgrade was rejected: it would bless a plan that had been lost before.

**Test.** `TestABackupFailsWithoutAPlanThatAnEarlierReleaseArchived` and
`TestTheLossOfEveryCopyIsReportedAndCostsThatFileAlone`.

**Cost.** Only a person knows whether an old restore lost such a plan, so that backup fails until `lost-through-N` says
so. A missing run file of format 7 still passes, since earlier formats pruned those.
