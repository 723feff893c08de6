# Load pockets

## The problem

With N-1 limits, or 1,000 buses, two or three areas had most of a study's gap, and their dives took 6 to 28 s a call.
In each, the objective leapt within one rounding, whichever way it went. The prices showed why. A bus behind a full line lacked 4 to 20 MW, and
its last unit cost 484,000 a period. The relaxation ran a tenth to a half of that unit.

So the bound was weak, and the dive kept searching for what no plan could reach. Where several such units compete, the plan was poor too.

Figures are from single rehearsals with pglib fleets on a busy machine, up to the first agreement. The first three studies have
192 quarter-hours, 100 buses, stores, N-1, losses and flow-based limits. All four were used in the design.

## The options

| Option | Outcome |
|---|---|
| [Branch three times on the whole area](whole-unit-bounds.md) | 3 to 7 s an area. It took 0.8 million off residuals of 4.3 million, since a pocket needs a branch in each of ten periods. |
| Fix a unit on where the pocket cannot do without it | Not built. It covers only one of the three pockets that we examined: the others could choose between units. |
| Cover cuts in the equilibrium | Not built. Units would need a price for being on, in the descent and in the dynamic programme. |
| Solve each single bus by HiGHS, at the area's duals | 2.78 million in the worst area, and 0.54 in the next. |
| **The same for groups of buses, with their sources' reduced costs** | 2.78 and 0.80 million, of residuals of 2.89 and 0.83, in 0.3 and 1.9 s. |

A line's row, less a multiple of the balance, is zero outside a pocket. So the pocket's reduced costs can be minimised alone, and their least sum adds to the
Lagrangian bound. In 500 tiny random areas, that was never above the optimum of the whole area. It raised the bound in 93.

## What each use gains

| Study | Gap before | With the bound | With the pockets also decided before the dive |
|---|---|---|---|
| 16 areas, scarce, seed 7131 | 0.41% | 0.19% | 0.079% |
| 8 areas, scarce, seed 7102 | 0.71% | 0.63% | 0.13%, and 0.44% cheaper |
| 20 areas, ordinary, seed 41003 | 0.096% | | 0.085% |
| 6 areas of 1,000 buses, 48 hours, seed 7120 | 0.110% | 0.077% | 0.077% |

The method's fixing changed between the columns too. And for the last, every area with twice the mean residual was asked for its bound. Before, it needed a quarter of the sum.
The slowest call of the second study fell from 8.1 s to 3.8 s.

A pocket's stake was first its units' distance from the nearest whole number. That overlooked a unit of which little was needed, so it is now the cost of rounding up.
Switching off HiGHS's heuristics and probing saved about a third of its time, which we did not take.

## Limits

- A pocket that outside units can relieve a little is not found. Three areas of the ordinary day keep residuals of 80,000 to 130,000, of which pockets prove at most 25,000.
- One pocket of seven units with minimum times of 60 periods was unsolved after 12 s. The search has a time limit, so its result can depend on the machine.
- An area with priced overloads has no pockets, and the first-order method's dives do not use them.

## Unseen seeds

**None reached 0.1% at its first agreement.** An independent checker accepted all three.

| Study | Seconds on the simulated clock | Slowest call, s | Gap |
|---|---|---|---|
| 10 areas with every feature, scarce, seed 8141 | 41 | 3.9 | 0.51% |
| The same, solar, seed 8142 | 25 | 2.7 | 0.32% |
| 12 areas of 1,000 buses, seed 8143 | 34 | 4.0 | 0.17% |
