# L2745: A refill left out the intact files beside a lost one

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Three disks were replaced in turn, with `party status` at 0, and the plan of a version whose flows'
file was lost went too.

**Cause.** Only the version's file listed the others.

**Fix.** If that file has been given up, the refill and the scrub ask for the basis, the plan and the sources by their
numbers. The run's file is named only there, and refers to its flows, so it goes with it.

**Test.** `TestTheLossOfEveryCopyIsReportedAndCostsThatFileAlone`, which now also replaces each disk.

**Cost.** Three more questions for each version that has been given up.
