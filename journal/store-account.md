# One account of a store's energy

## The problem

[The first design](stores-and-losses.md#through-time) kept no record of measurements, on the guess that following one forward gives
the same level however often it is done. That needs the file to keep the measurement and the past inflow, and the horizon to keep the
periods since. None of these holds in daily use: see [W217](bug-w217-roll-loses-a-measurement.md) and
[W218](bug-w218-old-measurement-makes-water.md).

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

## Stored plans

A plan without accounts may already have counted the file's measurement. Its steps are the changes of level that no inflow
explains. That is exact without inflow. With inflow, a step that is smaller than one period's inflow can pass for spill, and then
counts a second time, once.

## What is left

The account belongs to a version. After `--back-to` a version from before a measurement, that counts only if the file still has it.
The same goes for one that a new file replaced before any run had committed with it.
