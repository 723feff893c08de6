# The area solver: column generation by unit

A run calls each area's solver some hundreds of times, and the plain model can need several minutes
for the first call at full size. `solvers/columns` solves the convex hull relaxation instead.
An exact dynamic programme gives each unit's best schedule at given prices, and a small master
programme in HiGHS mixes the schedules found so far and sets the next prices. One such exchange is
a *pass*. The master has since got [a simplex of its own](simplex.md), which makes every time below
about three times shorter.

Times are processor seconds from single runs, with HiGHS 1.16.1, on a shared machine that was
overloaded by half or more. They vary by a third between runs; counts of passes do not. Areas have
48 periods unless stated. Sequences were recorded from 25 rounds of plain ADMM on generated studies
of three areas, or from whole rehearsed runs, and replayed.

## Against the plain model

Cold (building included) / rounds 2-6 together / rounds 7-25 together:

| Area | Columns | Plain model | Last objective, above the plain model's | Peak memory, MB |
|---|---|---|---|---|
| 34 RTS units, 5 buses | 0.6 / 0.2 / 0.2 | 0.9 / 1.1 / 1.3 | 5e-5 | 189, 230 |
| 73 FERC units, 4 buses | 0.4 / 1.1 / 0.5 | 1.7 / 7.7 / 3.5 | 3e-7 | 189, 270 |
| 80 synthetic units | 0.3 / 0.3 / 0.3 | 2.4 / 3.0 / 4.0 | 0 | 188, 288 |
| 401 FERC units | 0.5 / 1.0 / 0.8 | 11 / 120 / 43 | 4e-5 | 208, 646 |
| 730 FERC units, 5 buses | 0.8 / 1.7 / 1.0 | 84 / stopped | | 223, 913 |
| 730 synthetic units, 120 buses | 0.9 / 1.3 / 1.1 | 316 / stopped | | 227, 986 |

Each comparison was stopped after seven minutes. A solve that fixes one more unit-period takes
15-45 ms in these areas, and one with everything fixed 5-25 ms. Compiling takes about 8 s, once.

## The master: mix whole schedules, or splice them?

Earlier trials gave each whole schedule a column, and we built that first (commit 7e199f7). Its
trace showed the gap falling by only a third a pass: a marginal unit makes a separate choice in
every period, and needs a column for every combination. Small areas, with few units to share that
work, were no faster than large ones, and doubling the horizon made a round over ten times slower.

Commit d5e93f1 replaced it with a flow on a graph. Schedules are cut into arcs, one a period, and
any two that pass through the same state can swap tails there. Passes, cold / rounds 2-6 / a dive:

| Area | Whole schedules | with smoothed prices | with three prices a pass | Spliced |
|---|---|---|---|---|
| 34 RTS units, 5 buses | 93 / 106 / 1,050 | 57 / 130 / 1,169 | 28 / 71 / 674 | 13 / 25 / 287 |
| 73 FERC units, 4 buses | 65 / 343 / 200 | 45 / 254 / 269 | 29 / 160 / 184 | 9 / 57 / 74 |
| 80 synthetic units | 163 / 229 / 324 | 81 / 198 / 426 | 48 / 108 / 221 | 4 / 28 / 185 |
| 730 FERC units, 5 buses | 15 / 106 / 62 | 18 / 126 / 142 | 9 / 64 / 95 | 7 / 41 / 115 |

The programme has more rows, thousands when prices move far, but a pass costs about the same.
Rounds 2-6 of the 730 synthetic units on 120 buses fell from 8.8 s to 1.1 s, and the second round
of three areas with 96 periods from 45 s to 14 s. Dives in large areas gained nothing: the graph
forgets sooner than the old pool did.

A probe is undone by starting from a snapshot of the solve with the nearest fixings.

## The network: shift factors, with rows only for overloads

A row for every bus and line would add 14,000 rows at 120 buses. With shift factors, the most
congested area we met needs 200-500. We did not build the other form for this solver. The price is
that shortfall on a network means something slightly different than in the plain model: imbalance
is shared among the loads, and a line may be overloaded at twice the shortfall price. Plans without
shortfall, the only ones that count, are the same.

## What else we tried

| Change | Result | Kept |
|---|---|---|
| Predict prices before a cold solve | 2.9 s to 0.8 s on 730 FERC units; 1.2 to 3 times faster on FERC and RTS units on 120 buses; nothing on small or easy areas | yes |
| Predict after large moves too, as earlier trials advised | 1.4 to 2 times slower on congested areas | no |
| At most 64 new schedules a pass | Caps of 25, 50 and 80 all cut the hardest area's first 8 rounds from 20 s to 12 s | yes |
| Compile without reference counts | The dynamic programme takes half the time: 1-4 ms for 730 units | yes |
| Drop spells that an earlier one dominates | Within 10% with cutoffs, 20% slower without | no |
| No scaling in HiGHS | About 10% faster | yes |
| No perturbation of costs in HiGHS | About 10% faster, but see below | no |
| Devex pricing; primal simplex | Up to 4 times slower; did not finish in 150 s | no |
| Smooth, clip or box the duals of the spliced master | No gain, or a loss | no |
| Twelve new lines a period and pass, not three | Fewer passes, more time | no |
| Keep idle arcs for 1, 2, 6, 8 or 20 passes | Short suits congested areas, long suits dives, by 10-25% | 8 |
| A row between each tie and its penalty's segments, to save entries | No gain | no |
| A tolerance of 1e-5 in dives, not 1e-7 | 5-25% fewer passes | the caller's choice |

## Wrong guesses and bugs

- We switched off HiGHS's perturbation after timing only areas with costs (commit e521869). The
  proof of infeasibility sets all costs to zero, and the simplex then stalled for minutes. Commit
  8bdff52 restored it. The predictor also hurts there, by filling the graph with noise, and is
  skipped. Such a bound now takes at most 0.6 s in the 28 areas of three studies.
- The net export was first given the sum of the ties' limits as its own. When every tie was full,
  that row took the rent, and `limit_rent` was zero. A test of the optimality condition found it.
- Two arcs with the same states and output were taken as one. With one period and no minimum
  output, on and off are such a pair.
- Three of six planted mistakes survived the first tests. Each now has a test that catches it.

## Limits

- Heavy congestion is the slow case. One area of 684 units, with 240 binding line-periods, needs
  15 s for 21 pricing rounds and 130 ms a probe. With zero costs it can need over 15 s for a bound.
  Nearly all of that is simplex pivots. A small cost on moving away from the last flow did not help.
- At 96 periods, 730 FERC units take 3 s cold and 3 s for each of the first five rounds.
- HiGHS ends a few solves in a run without a verdict. Solving again from scratch has always worked.
- A start is charged by the unit's last stop. Where an earlier stop could open a cheaper category,
  `solve` may miss that saving, though it reports a plan's true cost, and `bound` assumes the best.
