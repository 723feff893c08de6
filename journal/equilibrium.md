# Pricing a large area at 192 periods

## The problem

Four times the periods cost 41 times the solver's time. Column generation's first duals are wild, so its master swells
to over 10,000 rows, which the simplex solves to seven digits. The unit's dynamic programme (DP) was quadratic too.

Times are processor seconds, from single rehearsals or replayed calls on a busy machine, where equal runs differed by up
to 1.5 times. So settings were compared by their counts of passes. Studies are `tieline generate --fleet pglib` with four
areas. Tuning used seeds 9201 and 9205, and with networks 9203, 9301 (stores, N-1, losses), 9302 (1,000 buses), 9304
(scarce) and 9305 (solar).

## The options

| Design | An opening call at 192 periods |
|---|---|
| Column generation, even with hypersparse pivots and the pruned DP | 0.8 to 55 s |
| The same with proximal duals (an earlier prototype, without networks) | 1.8 s on average |
| Softmin on the graph of schedules, with L-BFGS (the same prototype) | 0.35 s on average; a whole run with a network took 25 s an area |
| **Coordinate descent on the augmented Lagrangian** | 0.1 to 0.8 s, and 0.2 to 0.5 s with 100 buses |

The last treats the area as traffic is assigned to roads. Each unit is a flow through its known schedules, and a row's
price rises with what the row lacks. A unit moves flow from a dear path to a cheap one, and the prices answer at once.
Each unit is small against its area, so this converges linearly: a pass about halves the error. It needs no temperature,
basis or line search, and takes any row that the coupling has.

It lost on `case3022_goc`, whose areas have few units and many full lines: 3 to 7 s a call, mostly unconverged after 60
passes. So the first-order method stays for those. Small areas keep the exact solver: on random areas of a dozen units
with extreme weights, one objective in a hundred was 4% off.

What counts as small depends on the horizon. At 192 periods, pricing took 6.2 s an area of 30 to 48 units exactly, and
0.75 s by descent. With 5 to 11 units, stores and 100 buses, the slowest call fell from 11 s to 0.65 s. Dives in such
areas still take 6 to 25 s a call.

## Each change by itself

| Change | Gain |
|---|---|
| End with one simplex solve of the sources against a virtual supply | A bound otherwise loses a variable's range times the error in its price: 25% of the cost in an area with stores |
| Stiffen a row only if it lacks much against its turnover, and let busy rows soften | Softening alone: 112 to 78 passes at 1,000 buses, and 94 to 73 at 100 |
| With stores, move all sources by the simplex in every fourth pass | 79 to 18 passes in two calls. Without stores it gains nothing, and once doubled the passes |
| Keep an arc without flow for a few passes | 10 to 23% fewer passes, if kept for three |
| Ask all units only in every third pass | The same passes, and some 20% less time |
| DP: carry spells that differ by a constant as one | 1.1 to 2.3 times faster, with the same values |
| Certificates: this solver, on the direction's periods alone | 1.5 to 4.8 s became 0.7 to 1.3 s, with bounds as tight. Column generation took 2 to 160 s on a dense direction |
| LU: visit only the steps that act on a column | 15 to 35% of the factorisation |

## What failed, and wrong guesses

- **One tolerance for the whole day.** In a scarce hour the multipliers and the penalty are vast, so calls ended after one
  pass. A scarce day took 92 rounds of pricing, against the exact solver's 18. With each period's penalty divided by its
  dearness, and those rows stiffer from the start, it takes 20.
- **Stiffening every row whose lack persists.** Factors reached 100,000, units could no longer trade, and the error grew.
- **Clearing the sources in every pass** took two to three times the passes. The staircase of the virtual supply disturbs the duals.
- **Stricter answers** did not end the pricing of a scarce day with ten areas and 100 buses (seed 31001). Five stopping tests
  failed either way, for 40% more work. The last bounds were within 1,400 an area, against residuals of over 120,000 in all.
- **A looser tolerance** saved nothing: passes fell, but rounds rose from 25 to 30.
- **Searching only the present commitments** between surveys took 12 to 28% more passes.
- **Remembering the stiffness** from call to call changed nothing. Nor did skipping the DP while the rows' error dominates.
- **In the simplex**, refactorising after 50 or 300 pivots instead of 100, and a coarser drop tolerance, gained nothing.
  Without the steepest edge's update, a dispatch with stores that takes 10 s was unfinished after about a minute.
- **At most 16 arcs in a cell**, with no way to make room. A full cell blocked all of a unit's offers for good, which left
  a small area 1% off and took 39 rounds. With 32, and a fresh start for a unit that fills them, it takes 19 (exactly: 13).
- **Offered arcs outlived new fixings** at first, so a fixed unit could become fractional again.

## The roofline

A pass over 500 units and 192 periods takes 10 to 20 ms. It reads about 10 MB, which is 1 ms at one core's 11 GB/s.
The DP's bound runs on vectors and costs 3 to 4 µs a unit, or some 50 cycles a period. A unit that gains takes 15 to
50 µs, in branches over a few knots. The DP and the descent each have about 30% of the time, and the rest is spread
over the simplex, the line flows and NumPy. So a wholly compiled loop could gain a third at most. With stores the
simplex has half the time, since each store ties all periods together.

[A later round](cheaper-calls.md) made each pass cheaper, and changed some of the settings above.

Not tried: merging identical units, vectors across units, an hourly start, and flows kept from run to run.

## Stores without the simplex

With stores, N-1 and losses, the simplex had 60 to 75% of the time, and most strict solves ran to their limit of work. A trace showed that each clearing of the stores
*raised* the error, tenfold near the end. The rows then stiffened up to their cap. So that clearing is gone, and two rows of the table above are history.

Replayed calls of four areas (seeds 7101 to 7103: ordinary, scarce, solar) give the counts.

| Change | Gain by itself |
|---|---|
| A Newton step on each store's levels, whose Hessian is tridiagonal, in place of that clearing | 204 simplex solves became 71, for 20% more passes |
| The sources' own rows 13 times stiffer, which that step allows | 726 passes became 539 |
| A row begins as stiff as its dual is large, and that of net export as its weight | 322 passes became about 225 in the scarce area, and no fewer elsewhere |
| Under weights, the last simplex solve holds the stores | Its time fell by a factor of 2 to 7 |
| A strict solve eases off after eight passes | Not measured alone |

Together, eight areas priced in 27 s, not 58, on the ordinary day, and their pricing calls took 53 s, not 159, on the scarce one. In one area of a scarce continent without
stores, pricing and fixing fell from 33 s to 10.

**Dropping the last simplex solve** halved the time of a call, but pricing took 7 to 40% more rounds, and with losses it set off certificates. Closing with sweeps over the
sources alone mended the latter only. Between ties of light weight, descent is slow to find the right split. Remembering the stiffness, softening faster and
tighter tolerances each changed the rounds of five hard hourly studies by little, except in one, where every change helped.

On `case3022_goc` a call now takes about 1 s, and the first-order method 0.15 s, so that stays.

## Small fleets

A dive went over to the dispatch once 24 units or fewer were free. With reservoirs such a solve took up to 2.8 s, against 0.06 s here. Without that rule, RTS-GMLC's winter day
rehearses in 42 s, and in 46 s with reactances. Its slowest call fell from 20 s to 6 s. The dispatch now also counts its pivots as work, which had cost 53 to 262 ns a unit.

On a cluster that shared its four cores, the day with reactances still took 103 s. With a quarter of the work for a small fleet's call, and the cores to itself, it took 47 s at a gap of 3.0%, and 34 s
at 3.5% without reactances. Neither run went on to improve. Rehearsed costs differed by up to 1.6% between allowances, and the smallest allowance gave the dearest.
