# H5: a failover after the agreement refused a run with an integer-only area

**State:** fixed.

**How it showed.** The new leader panicked in `Outcome`, and refused a run that had a valid schedule.

**Cause.** `Run.link` set the budget's `integerOnly` function from the main branch, and a finished run has no branches.

**Fix.** The function now belongs to the run, and reads the equilibrium once the branches are gone.

**Test.** `TestARunWithAnEngineCanBeRestoredAfterItsAgreement`, which panics on the old code.

**Cost.** None.

**A second reader** ran the review's odd answers, which restore runs from their checkpoints, on 600 fresh seeds without a panic.
