# Freezing an area that carries loop flows

**The problem.** An area with two ties that have a reactance could be neither held nor absent, and that is every area of an AC grid.
To fix its scheduled flows is not enough: what its ties really carry depends on where its neighbours generate.

## The design

| Rule | Where |
|---|---|
| Each version records each meshed area's market flows, Thevenin matrix, outside equivalent, and the physical flows at which it checked its lines. | `method/heldloops.go` |
| A frozen area's market flows are constants, as those of an area with one bus are. So no stage has changed, and the loop law binds the others. | `Mesh.Steers` |
| The coordinator answers the check of its lines by a bound. | `mayOverload` |
| Its ties must be the same, and its outside equivalent too. | `frozen.Covers`, `fitHeldLoops` |
| A neighbour's contingencies use a frozen tie's own limits, and a frozen flow of 0 does not open it. | `Brief.rated_ties`, `FixedInService` |

| Where the record is | Verdict |
|---|---|
| At the gateway, sent with the vote | An absent area needs it at the coordinator anyway, and the coordinator has had every number during the run. |
| In the warm start | That is rolled, filled in and inherited across versions. The record must be of exactly one. |
| **Beside it, in the deciding write** | Chosen. Nothing new leaves an area. It goes when the version is archived, and a restore does not rebuild it. |

## Checking lines without a validator

The first rule wanted the physical flows within 1 MW of the schedule, summed over the area's ties. Of 12 random studies it held 11, and ran to the
deadline in one whose three parallel ties were all frozen. A version may be up to 5 MW from the law, and there nothing was left to mend that.
So the flows at which the area last checked its lines count too, with the margin that it had then, and by convexity all between. That study then committed.

## Loops that nobody can close

In one more study the areas proved that no agreement exists, since the frozen flows missed the law by 0.2 MW. Two frozen ties ended at one bus of the
neighbour, as a double circuit does, so no dispatch could change that. The run now negotiates with market flows that even out the gap which the version before had in such
loops, and checks the physical flows with the true ones. To even out every gap would keep the area at the flows of its last check, where it may have nothing to spare.

## On generated grids

With the design as it stands, on real processes, every network secure against any one loss, and a neighbour's demand 4% lower. An independent referee accepted each schedule, and `check --prices` its prices.

| Seed | Areas, ties | The frozen area's AC ties | Rounds, without and with it frozen | Largest physical error, MW |
|---|---|---|---|---|
| 71, held | 4, 9 | 2 | 110, 99 | 0.15 |
| 72, absent | 4, 9 | 3 | 150, 200 | 0.51 |
| 73, held, with the coordinator's leader killed | 5, 24 | 7 | 165, 751 | 0.09 |

Where the last one's rounds went has not been measured, and no public grid has been tried.

## What is left

- **A roll, and new files.** A tail needs market flows for the new periods that obey the law with neighbours who have yet to plan them. A new plan
  must keep its market flows and its Thevenin matrix, and pass the check of its lines again. Neither is built, so the vote has no tail and new files revoke it (H1512).
- The record begins at its version's first open period, so a run that opens earlier ones cannot freeze the area.
- A neighbour whose ties end at several buses, but whose units cannot steer between them, can still be refused for such a remainder.
- A frozen area keeps the descent from running, as any held area does.
