# An event gets its time once

**Problem.** Outages and measurements lived inside files, and could be dated by period. Each new file was compared with the
last, to guess whether an event had been moved, dropped or withdrawn. Two situations often gave the same two files and
needed opposite answers, so each fix broke another case.

| Fix | What it broke |
|---|---|
| [W217](bugs/w217-roll-loses-a-measurement.md): record a measurement that a file drops | [W454](bugs/w454-yesterdays-measurement.md): without times, yesterday's came back |
| W454: a file withdraws one that lies ahead of the clock | [W482](bugs/w482-withdrawn-measurement-comes-back.md): only the last of two. [L622](bugs/l622-slow-clock-drops-a-measurement.md): a slow clock withdrew a true one |
| Keep an undated one for the next run | [W534](bugs/w534-a-withdrawn-measurement-counted.md): a mistake that was taken back still counted |
| [W631](bugs/w631-first-start-moves-outages.md): count a carried outage from midnight | [W645](bugs/w645-midnight-moves-an-outage.md): a study's first start moved its outages |
| [W557](bugs/w557-measurements-after-an-upgrade.md), [W558](bugs/w558-stored-counters.md): rebuild an old plan's accounts from today's file | [W586](bugs/w586-a-counted-measurement-counts-again.md), [W587](bugs/w587-a-budget-recounted-by-todays-file.md), [W589](bugs/w589-an-efficiency-passes-for-a-measurement.md) |

## Decision

- **Measurements** are in one record at the gateway. A statement enters it when it differs from the file in force, and only
  `null` withdraws one. A run gets the record in place of the file's own statements.
- **Outages** are dated by the gateway alone, by the horizon in force. The client used to carry them over too, so the gateway
  could not tell a carried outage from a new one. That was why W631 had no fix.
- **A scenario's outages** are dated by the same rule. Runs used to take one without an end as begun once the horizon had rolled,
  even if it was stated after the roll (W1086). The dates are kept beside the patch, because a load compares the patch with the
  folder's. A patch of an earlier format has none, and counts from the first start.
- **What was loaded before the study had times** counts from its first start, which the gateway notes before that run copies its files.
- **What an old plan lacks** is asked for. The migration only finds which stores had a measurement in any version of the horizon.

`TestAnOutageGetsItsTimeOnce` has W631, W645 and both cases that W631's second attempt broke. `test_open_measurements.py` has
W217 and W534, which now differ by a `null`. Twelve of the fourteen cases in `tests/cluster/test_real_state.py` failed on 01ec76e4.
The other two are opposite cases.

## Options that were not taken

| Option | Why not |
|---|---|
| Date the waiting events as the first version is installed | A run's copy of the files would change after its vote. The page would call every first version outdated, and a standing vote would be planned again. |
| Move the outages into the record too | `GetArea`, `LoadArea` and the folders' digests promise them inside the file. |
| A newly stated measurement replaces all that are dated later | It mends a mistyped date without `null`, but drops a true measurement when two feeds arrive out of order. |
| Reject a measurement that lies ahead of the clock | A restored area has to state its levels for the next period, and studies of other days are all ahead of it. |
| `null` withdraws one more each time | A repeated command would withdraw a true one. It withdraws the last stated and all that lie ahead, which also keeps W482 fixed. |
| Without times, the day's end also ends what the file still states | The same patch sent again would change nothing, and be lost without a word. |
| Keep suspending outages under an own format, with a warning | The unit that is out would run. Only the operator can say it in that format, so the load asks. |

## What is left

- The files of a version that an earlier release made have no date for an outage without an end, unless they have a start.
  `check` and explanations count it from that version's own midnight.
- Outages that an earlier release had set aside stay there until the area returns to a format that has a place for them.
- [H566](bugs/h566-a-level-above-a-cut-capacity.md) is narrower. A level that was recorded before the capacity was cut now counts, since it is judged as it is loaded.
