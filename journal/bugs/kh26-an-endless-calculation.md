# KH26: a calculation that never ends pauses other runs

**State:** fixed for publishing runs, and [since then](../one-partys-trouble.md#a-stuck-what-if) among what-ifs too.

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** They pause for 15 to 60 s, or longer on a large grid, before the run at fault is refused.

**Cause.** A publishing run calculates in the loop of the coordinator's leader, which the others need too.

**Fix.** The loop waits for a step for one tick, which is 100 ms. A step that takes longer goes on beside the loop, as a what-if's does. So quick steps keep their order, and
a long clearing of a large grid no longer stops the agendas or the other runs either. To calculate in another process was not needed.

**Limits.** Only the steps have moved, which is where the method iterates. Starting a negotiation, and reading its calls or its outcome, still happen in the loop.
What-ifs still take their steps one at a time. The watchdog covers both, and still restarts the leader, since Go cannot end a goroutine.

**Cost.** Each step of a publishing run starts a goroutine. That was not measured.

**Tests.** `TestACalculationThatIsStuckPausesNoOtherRun` had been expected to fail. It now also wants the held run to commit once it is released. In one simulated schedule of seven, a tenth of the steps outlast their event.
`TestAWhatIfThatIsStuckPausesNoOtherWhatIf` shows what is left.
