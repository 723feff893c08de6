# L2744: A backup left out the intact files beside a lost one

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** After `lost-through-3`, a backup lacked the plan of version 3, whose flows' file was damaged.

**Cause.** The mark passed over a whole version.

**Fix.** See B2254: each file is passed over by itself.

**Test.** `TestTheLossOfEveryCopyIsReportedAndCostsThatFileAlone`.

**Cost.** None.
