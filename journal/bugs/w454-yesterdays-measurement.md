# W454: in a study without times, yesterday's measurement came back

**Found by** an independent test of the fix of W217, before any release had it.

**How it showed.** A lake of 100 MWh gave 1,000.

**Cause.** Nothing tells period 6 of one day from that of the next.

**Fix.** A measurement without a date is not recorded. One that is dated ahead of the present is withdrawn by leaving it out. An own solver's file ends all records.

**Test.** `TestARunIsGivenTheLatestMeasurementThatItsFileLacks`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** Without times, a file must keep its measurement until a run has counted it. In a study of other days than the clock's, one can be withdrawn only after a run has passed over it.
