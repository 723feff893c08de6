# One account of a store's energy

## The problem

[The first design](stores-and-losses.md#through-time) kept no record of measurements, on the guess that following one forward gives
the same level however often it is done. That needs the file to keep the measurement and the past inflow, and the horizon to keep the
periods since. None of these holds in daily use: see [W217](bugs/w217-roll-loses-a-measurement.md) and
[W218](bugs/w218-old-measurement-makes-water.md).

## The options

| Option | Why not |
|---|---|
| Correct the levels of the kept periods | A version keeps its past bit for bit. |
| Add the measured difference to the planned level in every run | The next plan already has it, so it would count twice. |
| Record only that a measurement was counted | A second run from the same period needs the level that it led to. A mistyped one cannot be put right, since the step would pass for a planned change. |
| Record the measurements, and each step that they caused | Chosen. |

The record is `initial.x-accounts` in a plan. It also has the planned changes of level for one horizon before period 0, so that last
evening's measurement counts although it arrives after the roll. Of two measurements the later in time wins, and of two for one
period the file's.

A spill that was planned counts as done, even if the measurement shows that the lake had room. That never makes up water, and the
next measurement finds it.

## Where a store is full in periods that a roll has dropped

A measurement is followed forward until the store is full. The account at first kept only the changes of level of dropped periods,
and so gave two wrong levels.

| | What happened | What the account now keeps |
|---|---|---|
| W1070 | Chain 101025 measured 791 MWh in a store that was published to reach 832, cut its capacity to 400, and rolled a whole day. The published level no longer counted as fitting, so the store opened at 359 MWh. With those periods in the horizon the same rule gives 400. | The published levels of dropped periods. They do not follow from the changes, since steps lie between them. |
| W1071 | Found by reading the same code. A roll has no file, so it followed a measurement out of the account with no capacity at all. A later outage was counted from that level, and brought back 90 MWh that a full store had never taken. | The capacity with which the last step was counted. |

Dropped periods have one capacity, the largest of the horizon, even if the file's varies.

## Stored plans

A plan without accounts may already have counted the file's measurement. [W424](bugs/w424-upgrade-counts-twice.md) says how that is found.

## Beyond one version

The account belongs to a version, so `--back-to` lost a later measurement. So did a file that replaced it before any run.

| Option | Why not |
|---|---|
| Give a run that goes back the latest plan too | It does nothing for a measurement that no run has counted. |
| Keep `measured` in the next file, as with outages | Operators would read back another file than they loaded, and folders would seem to differ. |
| A record at the gateway, added to each run's copy of the file | Chosen. Holds, votes, reports and backups all go by that copy. |

The record has the measurement that was last stated for the first time. So a corrected time replaces a mistyped one, even if it is earlier,
while an old file that is loaded again brings nothing back. The gateway needs neither a clock nor the length of a period for that.

## Stories

`test_store_stories.py` puts one store in six forms through outages, forecasts, passed hours and rolls, and `test_same_in_every_format.py` does the like for units.
Both passed on seeds 7000 to 7199 without PyPSA's own model, which takes seconds to build. With it, 39 other stories of stores passed. No story has a measurement or a gap.
