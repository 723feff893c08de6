# KH26: a calculation that never ends pauses other runs (open)

**Found by** a review of [the recorded limits](limits-without-a-fix.md).

**How it showed.** They pause for 15 to 60 s, or longer on a large grid, before the run at fault is refused.

**Cause.** A publishing run calculates in the loop of the coordinator's leader, which the others need too.

**Fix.** None has been tried. It could calculate in a process that can be killed.

**Test.** `TestACalculationThatIsStuckPausesNoOtherRun` is expected to fail. It holds one calculation for 3 s, and a what-if ends only after that. Without the hold, the what-if ends within that time.
