# Large networks: outlets, and no simplex on fractions

Figures are from single rehearsals on a busy machine, up to the first agreement, unless we say otherwise.

## `case3022_goc`

With reactances it was refused at its deadline. Its pricing took 80 s, so the fault lay later. Single calls to settle or confirm took 54 to 133 s, and their stacks showed
the simplex with about six free units. We had believed that so few were harmless. But their minimum times of 24 hours tie all periods together, and each has 30 to 60 dense rows.

| One search while settling, in the area of 1,293 buses | Outcome |
|---|---|
| The compact master, with twelve free units or fewer | 54 s |
| Whole changes of one unit at a time, with no fractions | 9 to 11 s for ten, none of which gained |
| **The first-order method whenever a unit is free,** and the dispatch for whole commitments | 0.1 s a solve and 12 s in all, for a gain of 1.8% |

[The equilibrium](equilibrium.md) cannot replace the first-order method there: its calls took 3 to 6 s against 0.5 s.

The run then agreed after 227 s, with a gap bound of 19%. On a replicated cluster with three cores it committed after 207 s, with a gap bound of 30% and a cost 14% above the rehearsal's.
With the longer dives described below, a rehearsal took 521 s for 26%, because one area searched in each of 30 rounds of settling. So its commitments are poor, and much depends on luck.

That left the compact master nothing to do but the areas that the first-order method could not take: those with stores, load shapes, line outages or priced overloads. It now takes them,
and e898f3a3 deleted that master. A load shape adds only a multiple of the total injection to a row, so one dense matrix still serves all periods.
On two of twelve tiny random fleets the method stops 2% below the optimum, with or without those features. Bounds do not depend on it.

## Outlets

That grid has units of 1,500 MW behind lines for 60 MW. Generated ones have units with a minimum of 504 MW behind lines for 198 MW. The relaxation runs a fraction of each, which no plan can.
A maximum flow from each unit's bus to the loads, ties and stores bounds its output, and takes 0.1 s an area. The bound cannot be `available_mw`, since lines do not limit reserve.
So the cost curve bends upwards there, and a unit whose minimum is beyond it stays off.

By itself that took the gap bound of four areas of 1,000 buses from 0.181% to 0.141%, at the same cost. It bends 227 of the 327 units of `case3022_goc`, but did not by itself rescue that run,
and its share of the gain there was not measured.

## Twelve areas of 1,000 buses

The equilibrium and the dispatch made these quick, since only about ten lines bind in a period. What remains is the gap. Split by the relaxation's prices, it lies in many pockets that need
part of a large unit, and in dear small units that make up for a rounding.

| Tried | Gain | Kept |
|---|---|---|
| Follow the prices for up to 20 steps after a dive | 0.011% in four areas, for up to 2 s | yes |
| Decide each window of ten periods afresh after that | 0.0004% | no |
| Reverse the roundings that the next prices regret most | A third to two thirds of two rungs' cost in one area, and nothing in another | no |
| Five times the work for a dive | Nothing, since a strict solve is so dear that it buys five more | no |
| **Ten times the work, with solves that are five times looser** | On a fresh seed, from 0.445% in 67 s to 0.153% in 49 s | yes |
| Branching for a bound on whole units | It takes 5 s, and does not enter the published bound | no |

On the seed that we tuned on, a like change gave 0.150% in 51 s for 0.205% in 25 s. So the time is within a minute, and the gap is not yet within 0.1%. In one area a single rung cost 0.6% of
the area's cost however long the dive took. That points to the bound, which [pockets](pockets.md) have since raised.
