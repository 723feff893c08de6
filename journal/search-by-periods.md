# Deciding the units of a congested network

The descent's steps have since been replaced: see [what large meshed grids lost by rounding](rounding-at-the-equilibrium.md).

## The problem

On the `goc` grids, large units with high fixed costs stand behind full lines, and the relaxation runs a fraction of each. The dive and the searches
took prices as given, although one start there changes them at once. So fixing was slow, the schedules were dear, and the pump often could not close them.

All figures are single rehearsals of 48 hours with reactances, on the simulated clock with one core an area, and with no side branches. They end at the
agreement, before the joint dispatch. The independent checker accepted every schedule. *Over* is against the least cost that an earlier study had found, mostly by a central local search:
3,874,916, 7,499,236 and 7,910,877 for the first three.

| Study, in 3 areas | Dive: first agreement | Descent: first agreement | Descent within 180 s |
|---|---|---|---|
| `case793_goc` | 32 s, 0.35% over | 5 s, 0.37% over | 0.21% over, and it stopped at 43 s |
| `case2312_goc` | None in 499 s | 23 s, 0.6% over | 0.47% over |
| `case3022_goc` | 141 s, 1.83% over | 33 s, 0.7% over | 0.85% under |

The dive's figures are from before the ridges and Newton's dispatch, which the descent's have. Seeds and small changes moved the descent's first
agreement between 0.4 and 1.5% over on `case793_goc`, and between 0.2 and 0.7% on `case3022_goc`.

Nothing was tuned on these. The dive's figures here are of the same code as the descent's, except where they are the earlier study's.

| Study | Dive | Descent: first agreement |
|---|---|---|
| `case793_goc`, March, 5 areas | 85 s, 5,109,029 | 14 s, 5,065,633 |
| `case793_goc`, May, N-1, wind and regional loads | None in 64 s | 10 s, proven gap 4.3% |
| `case2312_goc`, April, 5 areas | Not run | 16 s, proven gap 4.5% |
| `case3022_goc`, October, 4 areas | Not run | 33 s, proven gap 16% |
| `case2312_goc`, January, 4 areas | 210 s, 0.33% over (earlier) | 20 s, 0.48% over |
| `case2000_goc` | 43 s, the best known (earlier) | 13 s, 0.01% over |
| `case2746wop_k`, 4 areas | 73 s, 0.08% over (earlier) | 10 s, 0.06% over |
| `case2853_sdet`, 4 areas | 413 s, 0.08% over (earlier) | 27 s, 0.10% over |

## The design

[The method](../docs/method.md#congested-networks) has the steps. In the area, `solvers/periods` keeps a dense tableau for each period. A trial is a few
pivots on a copy of the basis, kept as rank-one updates. A dynamic programme picks a unit's schedule from lower bounds, and only the periods that this schedule
needs are tried. Python drives the search, since a step's search takes only about 0.07 s in an area of 154 units.

| Choice | Measurement | Kept |
|---|---|---|
| Close by exact dispatches | 0.28 s a round in that area by the simplex. `case2312_goc` agreed in 47 s, under a profiler. | no |
| Close on the tableaux, with each unit boxed round an exact dispatch every eight rounds | 0.035 s a round; 27 s | yes |
| A first breakpoint of 0.05 MW in the penalty | Closing wandered between 0.1 and 0.3 MW | 0.01 MW |
| Pricing's stiff weights on the ties | `case793_goc` 0.7 to 1.3% over, against 0.5% with 0.3 or 0.1 of them | 0.3 |
| The full matrix of weights | Without it, the first agreements were 0.49% over on `case793_goc` and 0.39% on `case3022_goc`. **That is within the noise of seeds,** so its gain, which was 0.4 to 0.7% in the prototype, is not shown here. | yes |
| Remember each change's cost between sweeps | No time saved, and a stale one kept a needless unit on | only for kicks |
| Only kicks, or only further descents, on `case2312_goc` for 100 s | From 0.53% over to 0.47% and 0.41% | in turn |
| A dive, and then the descent's last steps | 3.6% over the optimum of the six-hour study below, against 5.5% by settling and the pump. On `case2312_goc` it took 46 s and lost by 0.5%. | as an alternative |

## Mending a period that does not close

The first six hours of `case793_goc` have an optimum of 233,335, which HiGHS proves. The descent's units missed each other there by 0.25 MW.

| What the areas were offered | Over the optimum |
|---|---|
| The grown multipliers, under the usual weights | 120 to 156%: each area expected to sell much at that price |
| Their growth, for only 4 MW along it | 11 to 26%: it had reached 25,000 a MW, so all three areas started a unit |
| A share of that which doubles from one typical price, until some area changes a unit | 2.5% |

## Wrong guesses

- A period that closes slowly was taken to lack a unit. It is mostly only slow, so the prices must also have run away.
- Residuals of two digits were expected to rank the attempts. With a gap of 5 to 15% their last digit is 0.1% of the cost, and improving nearly stops when the further digits are lost.

## What stands in the way

- The proven gaps stay at 4 to 16%, which is mostly the bound's. So the run cannot tell when to stop.
- Single changes and kicks inside one area end in local optima: 2.4% over on the six-hour study after 15 s. Nothing tries a start in one area together with a stop in another.
- A round is about 0.035 s of pivots and curve building, and an attempt has 50 to 220 of them. The steps' searches are about a sixth of the first one's time.
- One area with a store, or one tie with losses or a ramp, sends the whole run back to the dive.
