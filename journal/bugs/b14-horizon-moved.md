# B14: Feasible runs were refused as `horizon_moved`, and progress could fall

**State:** fixed. Both were real, and both had been written into the documents as limits.

**Refusals.** A run's horizon and first open period were fixed when it was submitted, even if the coordinator had chosen them.

- A slot's run, or one that names no period, now has them chosen again when a version outdates them (`caughtUp`). That is stored in the write that
  already renews an overtaken run's grid, so it survives a failover. The run has a warning.
- A what-if that the horizon has rolled past stays with its version. If it was queued, or loses its leader, it stays with the version that was
  the latest when it was submitted.
- A publishing run that itself named hours of the old horizon is still refused, since to follow would be to answer another request.

**Progress.** A checkpoint whose write had timed out could land after a later one. Each is now conditional on the count of those before.

**Tests:** `TestARunWithNoPastKeepsTheOneThatAnotherGivesIt`, `TestARunThatNamesNoHorizonFollowsARoll`, `TestWhatIfsOutliveARollAndAFailover`,
`TestAFirstSlotKeepsThePastThatAnotherRunGivesIt`, `TestACheckpointThatLandsLateUndoesNoProgress`. The first and the fourth replace tests that
demanded the refusal, and `TestAFirstSlotRacesARunByHand` now wants the slot to commit whoever wins.
The stand-in method of `TestARunThatUrgentOnesKeepOvertakingInheritsTheirDeadline` chose its pace at the first tick, and so changed a round's task if an
answer came first. It now chooses at whichever comes first, as the real method does.

**Cost.** A checkpoint takes one more read, for which no round waits. An open run's `start`, `from_period` and deadline can change.

**A second reader** read the fix, and ran its stories in the simulator. A neighbouring case is under [B17](b17-what-ifs-began-again.md).

**The fault run with events** (at 33625b9) found two mistakes in this fix.

- A what-if that was taken up only after a roll named the latest version as its `base_version`, and the one that it really continued as a `back_to_version` that nobody had asked for.
  Judged against the base that they named, one what-if was infeasible and another had a false bound. If there had been no version at its submission, nothing named the right past, and it was
  given a later horizon's plan. Its base is now the version that it continues: `TestAWhatIfThatWasQueuedThroughARollNamesTheVersionThatItContinues`.
- A run whose deadline had been brought forward to the end of its first open period gave that period up when it followed a roll, but kept the deadline. It now keeps the period, as it does when there is no
  roll (`plansFrom`): `TestARunThatFollowsARollKeepsTheHourByWhoseEndItIsDue`. To move the deadline later would have broken what the client was told. So it also stays if the new horizon begins after that period.

Next to these, a run that had to begin again after such a deadline was refused as `horizon_moved`, although the horizon had not moved:
`TestARunThatFindsNoLeaderUntilItsHourIsOverHasMissedItsDeadline`. All three tests failed first. The check was not changed.

After a restore, such a what-if also waited for an archive that it did not need, and held up the queue: `TestAWhatIfThatWasQueuedThroughARollDoesNotWaitForTheArchive`, which failed first too.

**A second reader of that correction** (baad947) read it and found no mistake. The cases followed were one roll and two, a run with no past at its submission, a deadline
that was not brought forward, and a what-if with no version, an archived one, a checkpoint or `back_to_version`. Three things remain, none of them a wrong answer:

- If the new horizon begins after a run's first open period, the run keeps a deadline that it no longer needs. No fault run has that case, since their horizons roll to the last midnight.
- After a roll, the earlier warning about the deadline still gives the period's number in the old horizon.
- If the version that a queued what-if needs has itself been archived, and the archive is away, the what-ifs behind it wait too.

**The same reader read the checks** that were replaced for this fix ([T4](t4-blind-spots.md)). *One outcome* and *passed hours*, as tightened in cc5b1d3, are as strict as at 5489f1a
except for what this fix requires, and *deadline* is unchanged. *Survives* was stricter except in one case: it excused `horizon_moved` for a plain run that was planning the horizon's last period
while that lasted, with no roll. The old check did not, and now this one does not. The doctored record `a plain run is refused while it can still plan the last period` passed before.

**A third reader** held a plain run and a what-if open through a roll on a real cluster, and then killed the coordinator. The first committed, the second was evaluated, and no count of rounds or solves fell.

**The last of those three broke a promise,** since no run waits for the archive. After each failed read, all such what-ifs now stand aside for 2 s, and those behind them go ahead.
They are taken up once the archive is back (`TestAWhatIfWhoseVersionIsInAMissingArchiveDoesNotHoldUpTheQueue`, which failed first). An archive that hangs instead of failing was not tried. By the code, each try then holds the queue until its read returns.
The other two are no bugs. A deadline that a client has been told must not move later, and the warning was true when it was given, and is followed by one that tells of the roll.

**A fourth reader** saw that test fail without the fix. After each pause, the same what-if tried again, so one damaged file held up every what-if that had once found the archive away.
They now take turns (`TestAWhatIfWhoseVersionIsDamagedDoesNotHoldUpOneWhoseVersionIsBack`, which failed first). By the code, a read that hangs ends after 3 s, so the others are then taken up in the pauses. That was not run.

**A fifth reader** queued three such what-ifs, in both orders of deadline, and damaged each one's version in turn. In all six cases only that one waited, a new what-if was evaluated, and all were once the file was back.
