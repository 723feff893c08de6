# B323: after fast clocks, an old run stayed the most recent

**Found by** an independent record of clients' requests under faults.

**How it showed.** Once the coordinator's clocks had been set back, `follow` reported a run from before, and exited 0 although the
newest was refused.

**Cause.** Runs sort by their ids, which begin with the time of submission.

**Fix.** A new id never sorts before the newest one's time. Until the clocks catch up, its time is that one's and a millisecond.
The run's `submitted` has the true time.

**Test.** `TestRunsAreListedInTheOrderOfSubmissionAfterTheClocksAreSetBack`.
