# Shedding before levels

[A later entry](shedding-across-borders.md) takes this rule across the border. That ended W860, and the lowering of the price for poorer outlets.

## The problem

A missing MWh of [a final level](final-levels.md) has one price. That must be high enough that the best turbine does not replace gas, and low enough that
the poorest runs before load is shed. Often no such price exists.

Each fix traced one more kind of waterway. [W448](bugs/w448-cascade-is-drained.md) priced a lake by its way to the grid.
[W477](bugs/w477-lake-behind-a-tunnel.md) followed tunnels. [W478](bugs/w478-shed-beside-a-second-turbine.md) gave a poor outlet a price of its own, and then a shared forebay's tunnel.
Pumps, second ways out and minimum flows were left.

## The options

| Option | Verdict |
|---|---|
| Trace further | A pump's price is not convex, and with two ways out no flow says whose water a turbine took. |
| A far higher price on shedding | It reaches the border, and makes neighbours shed. |
| Negotiate with shedding capped | The cap depends on the flows, so the area would not be convex. Not built. |
| Negotiate with one price, and solve a finished plan twice more at its own flows | Chosen. It needs no topology. |

The last plan takes the first one's place, and the answer keeps the first one's residual and prices. That counts the water which replaces shed load at the price of that shedding.
The last plan's paid cost is then at most the first one's, so the gap bound holds. If it is higher, as beside a unit that is dearer than shedding, the residual grows by that much.
To report the last plan's own residual would charge 4,140 for a MWh through a turbine of 0.2, and look like a wide gap.

A model file decides its whole numbers again in both solves, since a poor turbine may be switched off. A translated network keeps its commitment.
It costs nothing unless load is shed, and its time then was not measured.

## What was tried

With closed ties, a pump, a forebay with two ways out and one with a minimum flow shed nothing, on both solvers, and no water replaces gas.
With an open tie, PyPSA and model files with and without whole numbers shed what arithmetic says, to 0.6 MWh. Their costs are within 0.5%, their gap bounds
under 1%, and their end prices those of shedding. A standing plan does the same. Ties with a reactance take the same code, and have no test of their own.

**It lost one case (W860).** An outlet's own price was 90% of shedding, so the area exported that power to a neighbour with the same price of shedding. Now the two are equal,
and the neighbour sheds. A neighbour with a higher price is served. This is [H208](bugs/h208-store-cannot-be-refilled.md) again, and needs the same two steps across the border.
A discount on the area's own shedding would break the tie, but would publish a wrong price whenever load really is shed. To keep that case small, PyPSA's one price is still lowered for
outlets that are only somewhat poorer. With gas at 80, W860 needs an outlet below a third if shedding costs 1,000, and below 0.033 at 10,000.

## A store that is out

Such a store takes only what nothing else can. [H504](bugs/h504-a-lake-that-is-out.md) summed the ranges at its bus, and [H533](bugs/h533-set-points-at-a-lake-that-is-out.md)
walked along the links, which counted parallel tunnels twice and took a pond for bottomless. One linear programme over all that is off the grid now finds the least, as late as possible.
It also heeds ramps and a pond's set points. No level has a floor in it, or a store that is out would charge in order to meet its own final level.

One of the three expected failures could never have passed: its river went on flooding after the outage, when nothing had room. With the flood ending there, it fails before and passes now.

## PyPSA's sizes

PyPSA restores a standard type's rating whenever it calculates, which undid an optimised capacity (W704). The type is now taken off, and the reactance stays that of the optimisation.
An infinite capacity was 1e8 MWh whatever it held (H701). It is now twice what the network's finite parts can hold or give, if that is more. Levels of 1e9 give PyPSA's cost on both solvers.
A later patch that raises a level beyond that must raise the capacity too.
