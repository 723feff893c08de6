# B17: A what-if began again at every failover

**State:** fixed.

**How it showed.** In a fault run with a slot every 15 s and 18 failovers of the coordinator, two what-ifs fell back from fixing to pricing again and again, and
missed their deadlines. At 5489f1a such runs were mostly refused as `horizon_moved` ([B14](b14-horizon-moved.md)), which had hidden this.

**The cause.** A new leader used a checkpoint of a timed or intraday run only if it was based on the latest version. That is right for a run that publishes.
But a what-if stays with its version, as it does when no leader fails.

**The fix.** The leader reads the version of a what-if's checkpoint, and resumes on that.

**The test.** `TestAWhatIfResumesOnItsOwnVersionThoughAnotherHasCommitted`, with and without a roll.

**The cost.** One more read for each such what-if after a failover.

**A second reader** found that the fix brought back a refusal of B14. If a what-if had a checkpoint that could not be used, as after an upgrade, and the horizon had rolled, it was refused.
It now begins again on its own version: `TestAWhatIfThatCannotResumeAfterARollBeginsAgainOnItsOwnVersion`.

**A third reader** simulated 40 what-ifs through two to four failovers, with one or two commits or rolls between, and with checkpoints that could and could not be used. Each was evaluated on its own horizon.
