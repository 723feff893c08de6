# KB8: no tie can be a contingency (open)

**Found by** a review of [the recorded limits](limits-without-a-fix.md).

**How it showed.** A schedule is not secured against the loss of a tie.

**Cause.** An area's `contingencies` can name only its own lines.

**Fix.** None has been tried. The flows after a loss could be limited, from the reactances that areas already share.

**Test.** None, since no file has a field that could ask for it.
