# Stores and tie losses

## The problem

The built-in model had no store and no losses, so one pumped plant moved an area to PyPSA. Nothing in a problem could carry state
from one period to the next, except a thermal unit.

## Stores are components

A `Component` is a few bounded quantities at a bus, and rules over this period and the last. Both solvers build its rows with the
same function, and neither knows what a store is. `build_store.py` makes one from a store, and the validator has its own rules.
Spill is the range of the level's row, and needs no variable. Reliefs stayed as they are: they are spread like the load, and have no bus.

The first-order method takes no components, because its step sizes assume that the only rows across periods are ramps.

## Losses

A loss of k|x| is convex. Where the price at the bus is not positive, a relaxation would like to lose more.

| Design | Result |
|---|---|
| Two lanes a tie, each with the penalty on its side of zero, and no rows. Every integral solution made exact (0c6342d6). | Of 17 tiny random studies, two took 776 and 1,752 rounds, and the 18th was still pricing after 550. |
| The lanes, one variable for what is burnt, and one row for the convex hull. Exact only under terms without weights (ea1a1d8c). | The same 18 took 13 to 52 rounds. |

The wrong guess was that a tighter relaxation could only help. With lanes alone, how much is burnt depends on the weights, so the
method prices a different function in every round. Exact solutions are not convex, and the plain model, which always had the hull,
stalled on those alone. The two changes were made together, so their separate gains are not known.

A plan is made exact by fixing the directions in the periods that burn, and solving again. The central solve has a binary for each
direction. At a negative price the cost is concave where a tie is idle. No price there is a subgradient, so `check --prices` does not judge it.

With losses of 20% and negative prices, the hull is weak. One tiny study had a `gap_bound` of 746, and was 3 above the optimum.

An operator's own engine is refused a tie with losses. Rewriting its bids from outside would make them non-convex at negative prices.

## What it costs

Rehearsals of one seed with four areas, eight ties and 48 periods of pglib units, before the solver's redesign:

| Study | Processor seconds | Pricing rounds | Gap |
|---|---|---|---|
| Plain | 9.5 | 13 | 0.016% |
| 5 to 8 stores an area | 6.0 | 9 | 0.009% |
| Losses on every tie | 11.0 | 14 | 0.020% |

## Through time

The final level comes from the file, and never from the carried level, which would ratchet down with every roll.

A measurement could have been applied once, with a record in the plan that it had been. Going back, what-ifs and repeated runs would
each have needed a rule for that record. Instead every run follows the planned powers from the measurement on, which gives the same level however often it is done.

A limit that events have put out of reach is eased to what the store can do, as a unit trips. The alternative was to refuse every area's run for one pump's outage.
