# B14: Feasible runs were refused as `horizon_moved`, and progress could fall

**State:** fixed. Both were real, and both had been written into the documents as limits.

**Refusals.** A run's horizon and first open period were fixed when it was submitted, even if the coordinator had chosen them.

- A slot's run, or one that names no period, now has them chosen again when a version outdates them (`caughtUp`). That is stored in the write that
  already renews an overtaken run's grid, so it survives a failover. The run has a warning.
- A what-if that the horizon has rolled past stays with its version. If it was queued, or loses its leader, it goes back to the version that was
  the latest when it was submitted.
- A publishing run that itself named hours of the old horizon is still refused, since to follow would be to answer another request.

**Progress.** A checkpoint whose write had timed out could land after a later one. Each is now conditional on the count of those before.

**Tests:** `TestARunWithNoPastKeepsTheOneThatAnotherGivesIt`, `TestARunThatNamesNoHorizonFollowsARoll`, `TestWhatIfsOutliveARollAndAFailover`,
`TestAFirstSlotKeepsThePastThatAnotherRunGivesIt`, `TestACheckpointThatLandsLateUndoesNoProgress`. The first and the fourth replace tests that
demanded the refusal, and `TestAFirstSlotRacesARunByHand` now wants the slot to commit whoever wins.
The stand-in method of `TestARunThatUrgentOnesKeepOvertakingInheritsTheirDeadline` chose its pace at the first tick, and so changed a round's task if an
answer came first. It now chooses at whichever comes first, as the real method does.

**Cost.** A checkpoint takes one more read, for which no round waits. An open run's `start`, `from_period` and deadline can change.

**A second reader** read the fix, and ran its stories in the simulator. A neighbouring case is under [B17](bug-b17-what-ifs-began-again.md).
