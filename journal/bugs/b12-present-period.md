# B12: The timetable rolled the horizon before midnight

**State:** fixed. A version no longer has a mark of alignment, so [a restore](../commit-certificate.md) needs no archive for it. What follows is the history before that.

A slot's horizon began at the midnight before its first open period, or before its gate. For the last slots of a day without a gate,
and for a gate at or just after midnight, that midnight was still ahead. The latest version then lacked the present period.

A version now never begins after it is committed. Its horizon begins at the midnight before, and is rolled in the next day's first slots.
There are two cases in which such a horizon would not reach the periods that the slot is for. We did not reject these timetables, since that would have stopped stored ones.

- A day-ahead slot spans midnight, and there are no intraday slots. Its run rolls to that midnight, and waits for it before it commits.
- The horizon is one day long. It then begins with the present period, for the day's last slots.

**Tests:** `TestTheLatestVersionAlwaysHasThePresentPeriod`, `TestADayAheadRunAcrossMidnightKeepsItsHorizonAndWaitsForIt`,
`TestSeriesWithoutAStartStayAlignedToTheDayWhenTheHorizonLeavesMidnight`, `tests/area/model/test_aligned_to_day.py`.

**A second reader** found that the first fix gave a wrong answer. It began the horizon off midnight in both cases, and files without a `start` began with it.
So their demand and limits came early by an hour or more, in the first case for ever. That case now keeps its horizon at midnight. In the second, the run's
grid and brief say `aligned_to_day`, and such files are laid from midnight, for every run on that horizon. The plan records it, for `tieline check`.
The first test now lets the run of the first case commit at midnight, and requires its horizon to begin then.

**Cost.** With a gate at midnight, the day-ahead run brings in the day that begins then, and no longer the one after as well. A lone day-ahead slot across midnight
has only its part after midnight in which to publish. `Brief.aligned_to_day` crosses the border, and a worker of protocol 3 ignores it, so files without a `start` are aligned
only once all have upgraded. On such a horizon, an own solver whose file has no `start` cannot plan the periods before midnight, as a what-if from period 0 would.
A restore of the coordinator forgot the mark until the next slot, which is [now fixed](#after-a-restore).

**A third reader** read the alignment with the day, and added a test of it for own solvers, which passed. The changed test of the present period is as strict for every timetable with intraday slots.
For a lone gate just after midnight it now relies on the coordinator's holding the run until midnight, which `TestADayAheadRunAcrossMidnightKeepsItsHorizonAndWaitsForIt` checks.

**A fourth reader** compared the rules with the bug. Each of the three that are new follows from the demand that the latest version has the present period, and none was changed.
One gap remained. A lone gate at 02:00 in Berlin is at midnight UTC in summer, and an hour later in winter. The last summer run's 48 hours end 45 minutes before the first winter slot
opens: `TestALoneGateThatMovesPastMidnightUTCLeavesNoGap`.

**That gap** is closed by one more day-ahead slot, on the UTC day that would have had none (`gateBetween`). The test is now an ordinary one. It plays a year of 171 timetables in three zones,
with every run committing at its gate. We did not move the horizon off midnight instead, since an own solver without a `start` could not plan all of it.
The cost is one more run a year, for which the forecasts must reach as far as they would have without the change of clocks.

**A fifth reader** played a year of 4,320 timetables in nine zones. No gate was missing, and no slots overlapped. But a day-ahead slot that reaches midnight leaves the roll to the intraday slots, and only every fourth of those
tried. With slots of six hours the day-ahead run displaced that one, so the next day was never brought in. The first slot after such a gate now rolls (`TestTheSlotAfterAGateAcrossMidnightBringsInTomorrow`, which failed first).

**A sixth reader** found no fault in that change, and closed the two gaps that were left. With a day-ahead slot of three hours across midnight, no intraday slot of twelve hours fits, yet the run did not roll as a lone one would.
A gate now counts as lone if no intraday slot fits after it, whatever the timetable asks for. And when the clocks went back and moved such a slot's gate past midnight, the last summer horizon ended within it.
The intraday slot before it now rolls (`endsInNextGate`). `TestALongSlotAcrossMidnightLeavesNoGap` plays 216 timetables, among them its two earlier ones, and failed first.
We also played 45,360 combinations of timetable and horizon in six zones, for the week of each change of clocks, with every run committing. The old rules failed in 6,161 of those weeks, and the new ones in none.
The cost is that this one slot a year needs the next day's forecasts, a few hours before the day-ahead run does.

**A seventh reader** played a year of twelve timetables, among them those of `docs/timetable.md`, before and after that change. Runs all committed, or the day-ahead ones all failed, or no roll succeeded on every fifth day.
No slot and no horizon differed, and the documented example of 11:30 to 12:00 and the days of 92 and 100 slots came out as written. The former expected failure is stricter than it was.

## After a restore

The areas keep no such mark with a version, so a restored coordinator lost it. A run by hand before the next slot then laid files without a `start` from the horizon's beginning, and published a schedule for the wrong hours.
The recovery now works the mark out by the rule that set it: a slot's version has it if its horizon is one day long and begins off midnight, and a later version on that horizon inherits it.
The three cases of `TestARestoredCoordinatorKeepsSeriesAlignedToTheDay` failed first. That costs one read for each recovered version, and changes no message.
It goes by the length of a day in the backup's timetable, or else by 24 hours.

**What is left.** If a run since the backup went back to an archived version on such a horizon, only the archive has the mark, and the recovery waits until it can read that version.
`TestARunThatWentBackToAHorizonOffMidnightIsRecoveredWithoutTheArchive` is expected to fail. The first attempt went on without the mark, and the next run's limits were shifted, which is worse than the wait.
A backup that includes the archive brings that version back. To end the wait for good, the areas would have to tell the mark in their recollections, which has not been built.

**A reader of that fix** saw its three cases fail without it. The wait also met studies that never had a timetable, and so can have no mark, such as one whose days begin at 23:00 UTC.
Those no longer ask the archive (`TestARestoreOfAStudyThatNeverHadATimetableDoesNotWaitForTheArchive`, which failed first). A backup may be older than the timetable, so a recovery now stores one more key when it appends a version with the mark.
The wait that is left has no end if that version's files are lost for good, and only the leader's log gives its reason.

**The next reader** looked for a small way to end that wait, and built none. The store cannot give the mark: a run by hand and a slot leave the same horizon, and the version that would tell them apart is the lost one.
A recollection has the headings of only the last two versions up to the backup's. To go on with the mark unknown would take a third state, which every later version on that horizon inherits, and a refusal wherever a run is placed.
It would also refuse runs by hand after an archive that was only away for a moment, unless something mended the record later. So the wait stays.
Callers are now told its reason and what to do, and the runbook has the same. A backup from before the version was archived ends it, with the right hours, though the archive is empty.
`TestARestoreThatWaitsForALostArchiveSaysWhyAndEndsWithAnOlderBackup` shows both, and failed first for want of the reason. Without such a backup, or one that includes the archive, there is no way out.

That reader also had a real restore write the new key, with a build that writes it for every version. 5489f1a then opened that store, committed a run and took a backup.
A timetable's record is replaced but never deleted, so a study that has turned its timetable off still asks the archive, as it must.

**The reader after that** put the archive's files back during the wait, in the simulator. The restore then ended, and the next run had the right hours.
The reason ends with the archive's own error, which can name a file's path on the coordinator's machine. It has no file's contents, and by the code a failed read of an archived version gives its caller the same error.
By the code, an archive that hangs is different from one that is missing: two reads of 3 s outlast the step's 5 s, so the reason is not stored, and only the leader's log has it. That case was not run.

**A later reader** showed it for one step of a recovery, on a simulated clock, with a store that takes no write after the step's time. An archive that fails at once leaves the reason, and one that takes 3 s leaves none.
`TestARestoreThatWaitsForAHangingArchiveSaysWhy` is expected to fail. The wait loses nothing. No fix was tried, and no real cluster was run.

## Tests that no longer exist

- `TestARestoreThatWaitsForAHangingArchiveSaysWhy` and `TestARestoreThatWaitsForALostArchiveSaysWhyAndEndsWithAnOlderBackup` were removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
- `test_aligned_to_day.py` was removed in f89dbac8.
