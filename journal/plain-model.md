# The plain model and the central solve

The plain model states an area's problem as one linear or mixed-integer programme. It is the second
opinion on the column solver, the search that the integer logic can fall back on, and the body of
the central solve. So it must be exact first, tight second, and fast last.

Times are single runs of HiGHS 1.16.1 on one thread of a shared machine. Studies have 48 periods.

## Exact: the same plans as pglib-uc, at the same cost

Published tight formulations assume sensible data, and pglib-uc's model does not. These cases
needed more than the papers give:

| In pglib-uc | In the plain model |
|---|---|
| Ramps apply across starts and stops | The start-up limit is capped by the ramp up, and the shut-down limit by the ramp down |
| Reserve counts against the shut-down limit, but need not ramp down | Two limits before a stop: on output plus reserve, and on output alone |
| A start-up or shut-down limit may be below the minimum | The start or stop is forbidden |
| Any earlier stop within its lags opens a category of start-up cost | Where an older stop could be the cheaper one, a stop may serve several starts |

`tests/solvers/plain/test_enumeration.py` dispatches all 64 on/off patterns of 60 awkward units
twice, by the model and by a textbook programme that the validator judges. We planted twelve
mistakes in the model, and it caught ten. One of the others only loosens the relaxation. The other,
a stop that may serve only one start, was a real hole in the test and now has a case of its own.

## Tight: start-up costs decide it

We first wrote the start-up types of Morales-España et al. (commit 43bdc8e), because they are
pglib-uc's own rows and exact for any data. We guessed that the difference from the matching
formulation of Knueven et al. would be small. On synthetic units it was most of the gap, so commit
287827e replaced them.

| Bound of the relaxation | Start-up types | Matching | Convex hull of each unit | Best schedule found |
|---|---|---|---|---|
| 3 areas, 97 synthetic units | 11,582,050 | 11,612,729 | about 11,612,730 | 11,634,330 |
| 5 areas, 225 FERC units | 14,037,396 | 14,038,163 | about 14,038,560 | 14,050,285 |

Both took the same time, 5 s and 8 s. With types, a fraction of a stop can open a discount for
several starts. On four areas, each under eight sets of terms with weights from 0 to a million
typical prices, the plain model and the column solver agreed within 4e-5 in 31 solves. The other
pinned flows on a 120-bus network at prices that rival shortfall, which the two define differently.

An area of 60 to 80 units takes 1 to 4 s cold and 0.1 to 4 s after a large change of terms; 34
units on 120 buses took 5 s cold and 22 s at worst. 300 FERC units took 7 s cold and 2 to 3 s warm
(with start-up types). That is why the column solver is the default.

## Smaller choices

- **Money.** HiGHS has absolute tolerances, so costs are divided by a hundredth of the median price
  at full output. An area with no units takes its scale from the price of shortfall. A test scales
  money by a billion either way and gets the same flows.
- **Network.** Line flows with one row for each cycle, following Hörsch et al.: fewer rows than
  with angles, and no free variables. We did not time the two against each other.
- **A search's start.** Given only the on/off values, HiGHS completes them within its time limit,
  and silently drops them if it runs out. A test showed this. We now dispatch the start ourselves.

## The central solve: HiGHS alone was not enough

We expected to hand the joint model to HiGHS. On twelve areas with 627 units (about 300,000 rows)
it found no schedule and no useful bound in 150 s. Even the relaxation is slow:

| Relaxation | 627 units | 6,457 units |
|---|---|---|
| Dual simplex | 134 s | not finished in 60 s; not tried for longer |
| Interior point (IPX) | 187 s | not tried |
| Textbook ADMM over the column solver, 150 rounds | 57 s, most of it before round 20 | 93 s |

(The ADMM figure for 627 units is from another draw of the same size, where its bound came within
5e-6 of the relaxation's optimum.) So a study of up to 15,000 unit-periods is relaxed as one
programme, and shares no solver code with the column solver. A larger one is relaxed by area.
**Its bound then rests on the column solver's**, though not on the coordinator's code, and its
schedule still comes from the plain model.

Next, where to search. The cost found in 80 s, above the relaxation's bound:

| Left free | 97 units | Twelve areas |
|---|---|---|
| Periods in which a unit is partly on | 0.34%, finished in 12 s | 0.15% |
| The whole of those units | 0.19% | 0.43% |
| Everything | 0.26% | no schedule (above) |

None wins everywhere, so the central solve runs all three in that order, each from the best so far,
and stops once the gap is proven. Only the last can raise the bound or prove infeasibility.

With 600 s and a target of 0.02%, the first 13 catalogue studies (96 to 488 units) gave:

| Proven gap | Studies |
|---|---|
| Within 0.02%, in 35 to 277 s | 5 |
| 0.03% to 0.2% | 5 |
| 0.2% to 0.4% | 2 |
| 1.2% (three areas on large networks) | 1 |

A full-size study, twelve areas with 6,870 FERC units, was proven within 0.008% in 372 s. Large
studies are the easy ones, since a single unit matters less. All seven infeasible studies were
proven so within 7 s, two of them only with integers.
