# The timetable and the rolling horizon

## Tomorrow and today on one chain

Readers are promised one latest version. At noon a day-ahead run plans tomorrow, while intraday runs go on
planning today, and a version has 48 periods. This was decided by reasoning, not by measurement.

| Option | Why not |
|---|---|
| The day-ahead version begins at tomorrow's midnight | For twelve hours the latest version says nothing about now, and intraday runs have nothing to extend. |
| A chain for each delivery day | Two latest versions. Tomorrow's initial conditions change with each of today's runs, and nothing ties the two together. |
| Roll every period | Every run needs 48 hours of forecast, and no version lines up with a delivery day. |
| Always today and tomorrow, rolled at midnight | Our first design. The roll falls to an unattended intraday run, which needs forecasts twelve hours before they are due. The day-ahead run is left with nothing of its own to do. |
| Noon to noon, rolled by the day-ahead run | Sound, and it looks furthest ahead. But exports and people think in days. |
| **Midnight to midnight, rolled by the day-ahead run** | Chosen. Tomorrow enters when it is due, and only that run needs new data. |

The price is 12 to 36 open periods instead of 48, and no look-ahead beyond tomorrow's midnight. The last hours'
end effects are planned again at noon, twelve hours before they happen.

The day-ahead run plans the rest of today too, so it *replaces* the intraday slot beside it. Otherwise the two would
race every day, and the loser would negotiate again.

## An area without tomorrow's forecast

Repeating its last day would let a made-up forecast into a published schedule, and nobody outside the area could tell.
So the roll is refused. If every later slot then tried to roll, one late operator would stop intraday runs for all
twelve; if none did, tomorrow would wait for a person. Every fourth tries, by the slot's number, which needs no state.

## Exactly once

An idempotency key for each slot was the obvious way. But keys of refused runs are pruned, a dispatcher could take
one, and a missed slot has no run to hang it on. One record with a cursor, compared and moved in the write that accepts
the run, does all three jobs and needs no leader. The leader only saves three replicas from racing.

A restored coordinator has an old cursor, and could start the open slot again. Recovery therefore records every slot that
has opened as missed, with a reason that says it may have had a run.

20,000 seeded schedules, each with seven storms, archiving and sometimes a restore, broke no promise. Without the
comparison, seed 2 starts a slot twice. Our first schedules had slots of one second, and passed while testing little:
in most of them no version committed before the faults ended. Counting the outcomes showed it.

## Where the time and the past are kept

The start rides in the `PlanKey`. That key is already stored with each plan, compared by every area and cross-checked
after a restore, so recovery needed no change.

Initial conditions are in the plan, and not worked out afresh from older versions: a unit's 30 hours on may span
several rolls. Each area carries its *own* last flow on a tie, which may be 0.25 MW from the published one, as intraday
runs already did. pglib-uc has no reserve before period 0, though that counts against a shut-down, so we added `reserve_t0`.

A series in `grid.json` holds its last value, unlike a forecast, because a tie's rating is standing data.

## Outages

A patch that sets a unit's maximum to 0 could only say "from now, for ever", and the next forecast would undo it. An
outage is now an entry of the file, which a new file inherits. The gateway still parses nothing: the command reads the
file, changes and checks it, and stores it if the revision has not moved.

A unit that cannot ramp down in time for its outage ought to trip when that begins. The solvers can drop a ramp only
in the first period, so it trips at once, which wastes the periods in between.

## Is a warm roll worth it?

Rounds of the rolled run (`--from-period 12`, 24 periods on), after an intraday run from period 35, on four generated
areas of 300 to 800 units. The weather of the new day is unrelated to the old.

| Negotiation | Start | Seed 1 | 2 | 3 | 4 | Sum of gap bounds |
|---|---|---|---|---|---|---|
| With the auction | Cold | 45 | 60 | 50 | | 95,000 |
| | The last open periods only | 37 | 43 | 118 | | 83,000 |
| | The same hours of the day before | 35 | 56 | 61 | | 202,000 |
| With the pump | Cold | 29 | 27 | 30 | 26 | 54,000 |
| | The same hours of the day before | 23 | 24 | 23 | 22 | 66,000 |

We expected more. With the auction, the integer stage hid any gain. With the pump a warm roll saves a fifth of the rounds
on every seed, and its proven gap is a little wider. An intraday run's warm start covers only its open periods, so
tomorrow's morning had nothing to go by: each version now keeps the earlier periods' prices too. That also makes a run
over the whole horizon warm after an intraday one. Commitments are not carried, since no solver of ours starts from a plan.

## What 300 runs showed

Eight series of 300 slots found no fault in the timetable, the carrying or the archive. Every miss was the negotiation's, on
small areas. The last three are [the final system's](earlier-figures.md#300-consecutive-runs), and these came before:

| Commit | Seed, slot | Refused | Median, worst wait | Over 0.5% dearer than central |
|---|---|---|---|---|
| 99985bb, with the auction | 1, 8 s | **2**, in exact searches of over 5 s | 2.0, 6.1 s | **7**, at worst 1.7% |
| b3c126b, with the pump | 2, 8 s | 0 | 2.8, 7.1 s | **5 of the 12 tried**, at worst 2.1% |
| 8fef037 | 1, 7 s | 0 | 1.4, 4.3 s | none |
| bf2aefc | 2, 8 s | **2**, [for want of planning](deadline.md) | 2.7, 7.4 s | **6 of the 12 tried**, at worst 1.0% |
| 6b0a33f | 2, 8 s | 0 | 2.9, 6.8 s | **6 of the 12 tried**, at worst 1.2% |

Counting refusals alone would have passed the second and the last. Solving centrally the versions with the widest proven gaps is what failed them.
