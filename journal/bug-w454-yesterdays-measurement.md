# W454: in a study without times, yesterday's measurement came back

**Found by** an independent test of the fix of W217, before any release had it.

**How it showed.** A lake of 100 MWh gave 1,000.

**Cause.** Nothing tells period 6 of one day from that of the next.

**Fix.** A measurement without a date is not recorded.

**Test.** `TestARunIsGivenTheLatestMeasurementThatItsFileLacks`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** Without times, a file must keep its measurement until a run has counted it. One with a mistyped later date still counts when that time comes, unless another is stated first.
