# W50: A run that was open during `--back-to` committed the mistaken horizon again

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. Version 2 had been rolled ten days ahead by mistake. A run without `--start`, or a slot's run,
was open while `tieline run --back-to 1` committed version 3. The open run then committed version 4 on the mistaken horizon, with no warning.

**Cause.** An overtaken run chose its horizon again only if the new version began later. If that began earlier, the start that the run had merely inherited was taken for a roll that it had asked for.

**Fix.** A run that inherited its horizon follows the latest version in both directions (`horizonTakenBack`). If it cannot, because it names its periods or none is left to plan, it is refused as `horizon_moved`.
A slot's request always has a start, so that counts as inherited if the version that the slot last followed had it too. A slot that rolls the horizon itself still does.
Nothing new is stored, so a new leader decides in the same way.

Four related faults were found by reading:

- A slot read the latest version twice as it was drafted. If the correction committed in between, the slot had the mistaken horizon and did not count as overtaken. It is now drafted again.
- A run that chose its past again planned from its old first period even if that lay in the future. On the corrected horizon it would have had nothing left to plan.
- A run by hand kept `aligned_to_day` when it moved to another horizon, which shifted the series of files without a start.
- A queued what-if was refused if the correction lacked the periods that it keeps. It now stays with its version, as it does after a roll.

**Tests.** `TestAnOpenRunDoesNotUndoTheCorrectionOfAHorizon`, `TestASlotDoesNotUndoTheCorrectionOfAHorizon`, `TestARunThatFollowsAnotherBackDoesNotAlignThatHorizonToTheDay` and
`TestAQueuedWhatIfKeepsItsVersionThoughAnotherRunHasGoneBack` each fail without their part of the fix. `TestARunThatAsksForARollMakesItAfterAnotherHasGoneBack` and
`TestASlotMakesItsOwnRollAfterAnotherRunHasGoneBack` check what must not change.

**Cost.** A slot that is overtaken while it rolls the horizon reads one more version. A day-ahead slot that had inherited the mistaken horizon plans the corrected one without rolling it,
and leaves that to a later slot. Before there is any version, a run without `--start` now also follows another run that gives the first version an earlier start than `grid.json` has.

**A second reader** found no fault. On real processes the original case now ends on the corrected horizon, for a run by hand and for a slot. Six more runs were open while a horizon was taken back by a day,
and all three replicas of the coordinator were killed right after the correction. The two that had named no periods followed it with a warning, the two that had were refused as `horizon_moved`, and both what-ifs were evaluated.
The new tests passed five times in a row.

## Tests that no longer exist

- `TestARunThatFollowsAnotherBackDoesNotAlignThatHorizonToTheDay` has given way to `TestARunThatFollowsAnotherBackHasTheLimitsOfThatHorizonsHours`.
