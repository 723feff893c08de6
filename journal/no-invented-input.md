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
`revise --patch` applies at once to the file in force, and nothing can tell for which day its author meant it, unless it says.

## Curves and lines

The two new errors are not applied to a stored version's files, so `report` still opens them, nor to `outage`, which must not wait for a corrected file.
A line is rejected only if it is on a loop of its own area. One that closes a loop only through ties with reactances is not, since an area cannot see whether that loop exists.

## The state before period 0 (W67)

Every plan now records it, and a run that keeps periods starts from that record. An [earlier attempt](bug-w67-initial-state-without-times.md) was withdrawn because a checker that reads
the whole horizon from today's files rejects such a result. That checker is wrong to: it sees a stop that never happened. `tieline check --base` uses the record.

## An end's first step (B57)

The proposal was to start ramps from the published flow alone, which would delete the second start and its provers. But an end's own plan would then pass its ramp limit by up to 0.25 MW
whenever the ramp binds, and an independent checker allows 0.01 MW. Today that happens only where no plan can avoid it. So the code stays, and the promise states the allowance.

## A wrong guess

A story about what-ifs failed after the first change, and looked unrelated. It was: the run's id had come to be drawn before a read of the store, which changed the simulator's random stream.
With the old order it passes. So `TestWhatIfsGetAShareOfWorkersThatAreNeverIdle`, with one worker and six open runs, holds for its own stream and not for every one.
