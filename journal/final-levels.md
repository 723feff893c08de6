# When a final level gives way

## The problem

After an event, a store's final level may be out of reach although all load can be served. The run was then refused for everybody, or
load was shed in order to pump: see [H208](bugs/h208-store-cannot-be-refilled.md) and [H210](bugs/h210-pypsa-cycle-cannot-close.md).
Whether it is out of reach depends on what the neighbours can spare, which no area can see.

## The options

| Option | Verdict |
|---|---|
| Lower the level to what the area could reach with its ties at their limits | Still refused if the neighbour has nothing to spare. |
| Lower it to what the area reaches with the published flows | Gives way although more imports would do, and a roll has no flows for its last periods. |
| Run with hard levels, and again with soft ones after a refusal | The coordinator does not learn of shedding, and a refusal can take until the deadline. |
| Price the miss as a shortfall is priced | Dearer than shedding, which is the bug. |
| A price between generation and shedding | Chosen. The method, its bounds and its proofs need no change. |

Only the last was built.

## The scale of that price

An area with only hydro has no price of its own, and one with only cheap units has a misleading one. The coordinator's typical price
comes with each task, but may change within a run, and `check` does not have it. So a plan notes it as `x-typical_per_mwh`, and the
next run uses that. A plan that misses a level keeps the old figure, so that the price cannot feed on itself. Without the note the
area's own costs serve, and without those the level stays hard for that run.

No one multiple lies above peaking units at 500 and below shedding at 3,000 for all typical prices from 20 to 250. So the price is
900, or ten typical prices if that is more. A cap of fifty typical prices [emptied a reservoir](bugs/w350-windy-day-empties-a-reservoir.md). These numbers are judgement, and were not tuned. docs/formats.md has the whole rule.

## What it costs

The risk is a level that is missed for no reason. That was tried on 29 generated studies with three areas, storage and 24 periods.
In 14 of them one area had only a reservoir. Demand rose by 2%, and the run was from period 6. None missed a level by 0.001 MWh.

`check` accepts any final level in a run that continues a version. A plan that misses one is never kept as it is, so a repair is used
at once. A store has one more variable in each period, of which all but the last are fixed. The cost in time was not measured.

## What is left

- A neighbour that sheds load for less than the price still sheds to refill a store. Power that is dearer is not bought for it.
- A final level in a model file stays hard if its rows do not show [the unit of its levels](bugs/h210-pypsa-cycle-cannot-close.md).
