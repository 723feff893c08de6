# No invented input

**Problem.** With default settings and no fault, 8262d353 published schedules for numbers that nobody had given. A script showed each of the first three.

| Bug | What was invented | Cause |
|---|---|---|
| W103 | A unit at 50 a MW made 300 MW for nothing, beside one at 20, with a gap bound of 0. | The first point of a curve stood for the minimum. The problem and the validator both did so, so neither caught the other. |
| W101 | A run from noon planned midnight's 100 MW where the file had 400. | A file without `start` began with the horizon. Only the timetable's last slots of a day set a flag that aligned it. |
| W102 | 100 MW was published for an hour of a day that had no limit, and 10 MW the day before. | The last number of a list was held for ever. |
| W110 | A line with a limit of 0 blocked the lines beside it. | It stayed connected, and held its buses at one angle. |

All four had been documented as conveniences. The rule is now that a number belongs to its own hour or output, and a run that needs another is refused.

## Files without a start

They begin at the horizon's last midnight UTC, and again at the first midnight after they end. That is one formula, in `coordinator/series.go` and in `study/timeline.py`.
It replaced the grid's `aligned_to_day`, its inheritance from version to version, three cases for the period before a horizon, and recovery's need to infer the flag.

| Option | Why not |
|---|---|
| Refuse every horizon off midnight | A timetable with a horizon of one day needs one for its last slots. |
| Repeat a file at its own length | A file of six hours would give midnight's demand to 06:00, which is the bug. |
| Refuse a flat list too | Nothing can be shifted in it, so it would break users for no gain. |

A rehearsal has days of seconds, so the brief carries the day's length. The first attempt read it from the timetable in force, which would have refused a rehearsal's
runs by hand once the timetable was stopped. A stored brief has no length, and is read as it was made. So is a stored plan without `x-aligned_to_day`.

An own solver's file can begin again only through `Area.series`. A model file, a program and a PyPSA budget have no such path, and are refused past their end.

## Lists that end

The coordinator got every series written out, so it could not tell `100` from a list of 24 such numbers. To judge by the values alone would hold a flat day's limit for ever,
and flat days are common. So the grid now names its lists. A grid that was stored before, or comes from a program that does not name them, is judged by its values until it is loaded again.

A list had to be exactly one horizon long. With the refusal, a timetable of one day would have needed each new grid within one slot before midnight. So a dated grid's lists may be longer.

**Cost.** A dispatcher whose grid has lists must now keep loading them. Three simulator stories and the fault harness had relied on held limits, and now state them.

## Patches without a start

| Option | Verdict |
|---|---|
| Require `start` in every patch of a dated file | Breaks studies that are right today. |
| Write the start into the patch as it is loaded | Misses stored patches and API clients, and `load` would see every patch as changed at the group. |
| Mark the patches in force when their file's start changes | Chosen. It needs no migration, and the same write moves the file. |

A gateway does not interpret a patch, so it only hands the mark on. Whoever reads the patch rejects it if it has lists or outages by period. One of single numbers fits any day.

A patch that `revise` loads comes without its file, and nothing tells for which day its author meant it. So it must state its `start` once the file has had two, which the gateway
records. To require that of every dated file would have broken studies of one day, where there is no doubt. A store has no record of the moves before its upgrade.

## Curves and lines

The two new errors are not applied to a stored version's files, so `report` still opens them, nor to `outage`, which must not wait for a corrected file.
A line is rejected if it is on a loop of its own area, or has open ties with reactances on both sides. An area cannot see whether those close a loop. If they do not, their reactances have no effect and can go.

## The state before period 0 (W67)

Every plan now records it, and a run that keeps periods starts from that record. An [earlier attempt](bugs/w67-initial-state-without-times.md) was withdrawn because a checker that reads
the whole horizon from today's files rejects such a result. That checker is wrong to: it sees a stop that never happened. `tieline check --base` uses the record.

## An end's first step (B57)

The proposal was to start ramps from the published flow alone, which would delete the second start and its provers. But an end's own plan would then pass its ramp limit by up to 0.25 MW
whenever the ramp binds, and an independent checker allows 0.01 MW. Today that happens only where no plan can avoid it. So the code stays, and the promise states the allowance.

## A wrong guess

A story about what-ifs failed after the first change, and looked unrelated. It was: the run's id had come to be drawn before a read of the store, which changed the simulator's random stream.
With the old order it passes. So `TestWhatIfsGetAShareOfWorkersThatAreNeverIdle`, with one worker and six open runs, holds for its own stream and not for every one.

## A second reader

These attempts were on real processes, with two or three small areas.

| Attempt | Result |
|---|---|
| A timetable as a dated grid runs out | The day-ahead slot and every fourth were missed, naming the tie. The others committed, and longer lists let it roll with the right limits. |
| Generated studies from 13:00, 23:00 and 05:15, and under a timetable | 48 hours and 192 quarter-hours were aligned. 48 quarter-hours were rightly refused at noon. |
| Undated PyPSA and engine-class files from noon, intraday and over two rolls | Every hour had its own demand. |
| An undated LP model from noon | It was refused, but `status` had said that a run could start. **Fixed.** |
| Stale patches across a roll, `load --replace .`, a restart and a restore | They stayed refused. |
| Yesterday's patch through `revise` | It landed on today. **Fixed.** |
| A version of 8262d353 from noon | `report` and `check` gave the same costs. A hold on it is refused, and works again after one new version. |
| Ten curves: a raised or lowered minimum, one point, concave, unsorted, an outage | The built-in solver's costs were those of an independent checker, which cannot judge the outage. `--bids-only` gave the same. |
| A scenario's list that is shorter than the grid's | The error named only the tie that was right. **Fixed.** |

`status` on twelve full-size local areas decoded each file four times and checked its form again. It now reads only the units whose curve or outages could have a run refused.
On a busy machine, three runs took 1.7 to 2.1 s of processor time, beside 0.9 to 1.6 s for 8262d353. Under a profiler, the review of the files
went from 2.3 s to 0.4 s. Most of what remains is the import of the file readers, without which it could name no file.

**Changed tests.** Those of the first step, outages, B73 and the fault harness are as strict, or tested only what was deleted. B57's former expected failure now allows the stated 0.25 MW,
so it pins the promise and not a fix. The restore story lost its case of a run that goes back, which tested the deleted flag. A story in `going_back_test.go` checks such a run's limits, without a restore.
