# W203: a vote counted for periods that it had never confirmed

**Found by** an independent test of the core on real processes.

**How it showed.** A unit was lost for the whole day, and a run from period 12 committed. A run from period 0 then went on without the area, and took 200 MW from that unit.

**Cause.** A vote did not record its first confirmed period.

**Fix.** The vote has `from_period`, which `frozen.Covers` compares. It is the run's first open period, or an earlier one if the area had confirmed the kept periods on the same files and ties. To take the run's own period always would have refused a harmless run from period 0 after any intraday run.

**Tests.** `TestAVoteCoversKeptPeriodsOnlyIfTheyWereConfirmedOnItsFiles`, and `TestAVoteGetsTheFirstPeriodOfTheRunThatGaveIt` for stored votes.
