# KB8: no tie can be a contingency (open)

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** A schedule is not secured against the loss of a tie.

**Cause.** An area's `contingencies` can name only its own lines.

**Fix.** None has been tried. The flows after a loss could be limited, from the reactances that areas already share.

**Test.** `test_a_schedule_survives_the_loss_of_a_tie` names a tie among the `contingencies`, and is expected to fail, because the file is refused.
