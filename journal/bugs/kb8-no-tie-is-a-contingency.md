# KB8: no tie can be a contingency

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** A schedule is not secured against the loss of a tie.

**Cause.** An area's `contingencies` could name only its own lines.

**Fix.** An area is sent its outside equivalent: see [security at the border](../border-security.md).

**Test.** `test_a_schedule_survives_the_loss_of_a_tie` names a tie among the `contingencies`.
