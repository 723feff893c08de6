# Prices where ties have reactances

**Problem.** Each area stated the marginal cost of its own dispatch, with its ties treated as controllable. With reactances that is not what
demand costs. In the smallest case the price was 10 and the cost 35, and `check --prices` passed it, because it used the same definition.
The true price is a dual of one linear programme over all areas, which nobody holds.

**The check came first.** It solves that programme centrally with the published unit commitment, and again with 1 MW more and less at the bus.
A price within 5% of the programme's own dual passes at once, so a right result takes one solve.

**Decision.** After the last agreement, ADMM solves the programme again with the units fixed, and only its prices are kept. It sends exports, market flows and
multipliers, as the other rounds do. It goes through the ordinary clearing and the areas' ordinary models, so phase shifters, border contingencies, shared limits and ramps need no case of their own.

## Designs not built

| Design | Why not |
|---|---|
| Add the loop law's price to each area's own marginal cost | The schedule is not the cheapest dispatch of its units, so no set of multipliers fits all the plans. |
| An interior-point or critical-region method across areas | Each area would send a Hessian or its binding rows, which no consent covers. |
| Dantzig-Wolfe by period | It needs each answer's cost, period by period. |
| Publish the loop law's price beside the end prices, for `explain` | A contingency row weighs on a tie's flow as well as on its bus, so that is not enough. The area notes its own multipliers in its plan. |

## Making ADMM accurate enough

A prototype in Python ran on published commitments of `case588_sdet` (12 hours, 8 areas), `case793_goc` (24 hours, 11 areas) and `case2312_goc` (8 hours, 18 areas).
The figures are the shares of prices that were over 5% off. All are single runs. Those marked * compare with one central dual, and not with the range.

| Variant | Rounds | `case588_sdet` | `case793_goc` | `case2312_goc` |
|---|---|---|---|---|
| Fixed weights | 200 | 19%* | 64%* | |
| Fixed weights, Anderson acceleration by period | 200 | 26%* | 77%* | |
| A weight for each row and period, up to 100 typical prices a MW | 200 | 49%* | 42%* | |
| The same, up to one typical price | 200 | 0 | 0 | 4.1% |
| | 400 | 0 | 0 | 0.3% |
| With Anderson acceleration as well | 400 | | 0 | 4.9% |
| **Restarts from the mean of 20 rounds, step 0.9** | 200 | 0 | 0.1% | 5.0% |
| | 400 | 0 | 0 | 0 |

- **A wrong guess:** that the adaptive weights diverged. The solvers' squares are kinks out to the first breakpoint of 0.004 MW, so a weight of 100 typical prices blurs a price by a fifth of one.
  The same blur later left 5.4% and 6.6% of two grids' prices unknown after 1,000 rounds. With the breakpoint 64 times nearer, 0% and 0.2% were unknown after 341 and 480.
- Without restarts, soft rows of `case2312_goc` still swung by about 1 MW after 400 rounds. Fading the adaptation or narrowing the weights' range helped less.

## When a price is known

| Test | Result |
|---|---|
| One round's residuals under 0.1 MW and 1% | It passed prices that were 12% off, and only a quarter of `case2312_goc`'s periods. |
| Mean residuals under 0.1 MW, and a price within 2% for 20 rounds | 5 wrong prices in `case793_goc` |
| Mean residuals under 0.3 MW, and within 2% for 40 rounds | None wrong, the worst 4.0% off |
| **The same, within 1%** | None wrong, the worst 2.9% off, for about 20 to 40 more rounds |

A proof would need the duality gap to about one unit of money in each period, and residuals cross with two digits for the whole horizon.

In one of about 190 small studies the schedule used the loop law's tolerance, and no exact dispatch existed in one period. The period before it then had prices that depended on
where the shortfall was put, through the units' ramps. So two periods on either side are withheld too. A store carries it further: in a study built for that, the first hour had the shortfall's own charge, 120,000 beside units at 10 and 40, while the eighth was short.
So once any period is short, one with a price over 20 typical ones counts as short too. Withholding the whole horizon would be simpler, but one hour would then cost a large grid all its prices.

## Results

All are single rehearsals that stop at their first agreement. No published price was wrong by the central check. The first three grids are those of the tuning.

| Study | Hours | Areas | Ties | Rounds before | Rounds of the joint dispatch | Prices | Unknown |
|---|---|---|---|---|---|---|---|
| `case588_sdet`, with the coarse breakpoint | 12 | 8 | 35 | 106 | 220 | 840 | 0.6% |
| `case793_goc` | 24 | 11 | 49 | 174 | 341 | 2,352 | 0 |
| `case2312_goc` | 8 | 18 | 122 | 181 | 480 | 1,952 | 0.2% |
| `case793_goc`, January | 48 | 5 | 25 | 187 | 321 | 2,400 | 0 |
| `case2000_goc` | 8 | 3 | 40 | 93 | 200 | 640 | 0 |
| `case2746wop_k` | 3 | 4 | 49 | 48 | 120 | 294 | 0 |
| `case2853_sdet` | 4 | 8 | 67 | 99 | 220 | 536 | 0 |
| `case3022_goc` | 2 | 6 | 61 | 312 | 281 | 244 | 0 |
| `case4661_sdet` | 3 | 8 | 182 | 120 | 180 | 1,092 | 0 |

The 44,680 bus prices that `explain` gave on four of them were right too. On a real cluster of one replica on three cores, `case588_sdet` agreed after 7 s, and its 220 further rounds took 10 s.
No larger grid was run on a cluster, so what they add to its wait is not measured.
On the first three they took 0.4 to 1.5 times the processor time of all the rounds before them.

`python -m tests.differential.meshed FOLDER --seeds 1000:1280 --improve-for 0` draws small studies with shifters, border contingencies, stores, ramps, losses and shared limits.
All 489 feasible runs published, cold and intraday. Their 12,986 prices were right, and none was unknown. On other seeds the joint dispatch took a mean of 67 rounds.

Of those 245 studies, 69 had a first agreement that was over 0.5% dear, and were run again with the usual search. It brought 39 within 0.5%. The other 30 were stopped after a minute on one core,
so their cost is not known. Three that were examined were in the simplex of branch and price. One of them, on a real cluster, ended 0.07% dear after 35 s.
A second checker, which knows no intraday runs, objected to two of the 489, in which a store's final level gave way. Five more studies passed the check of prices on three replicas, across a failover in the joint dispatch and intraday.

## Losses at negative prices

The joint dispatch first used the convex hull of the ties' losses. At a negative price it burnt the surplus in a tie that carried power both ways, and published 0 where a MWh cost -20.
The check had the same hull, and passed that. A separate central model with a binary for each direction showed it.
Now an answer that burns is solved again with the plan's directions, and the check and `explain` take those too. Fixing every direction from the start was not tried: at positive prices the losses
are convex, and an idle tie must be free to go either way. A first version left the direction's rent out of the multiplier of a tie that it held at zero, and that period never settled.

## A small price among large multipliers

A price of -7.9 was published where a MW less and more cost -24.7 and -11.1, in a period with shedding (W1302). It had never been steady: at the ends of
the last four windows it was -12.1, -10.8, -9.1 and -7.6. But answers that meet their terms exactly need not be steady, and round 434 counted as exact, because each multiplier
was within 0.1% *of itself*. A price is a combination of its area's multipliers. Those reached 3,600, so one of them could be 3.6 off, which is nearly half of this price.
Now every multiplier must be within 0.1% of the area's *smallest* price, or of a tenth of the typical one. The test of a window's means keeps the looser scale, since it also asks each price to be steady.

That price is not known after 1,000 rounds either, and is null at the three ties of its bus. The other 69 are right. As 3 in 72 is over 3%, the study now takes all 1,000 rounds, in place of 434.
On seeds 5000 to 5011 of the small studies, cold and intraday, the rounds went from 686 to 694 in all, and all 510 prices were known and right, before and after. No public grid was run again.
Dropping the shortcut was not tried. It would make every run wait for two windows.

## What was nearly lost

An area's own marginal costs also warn the search that load is being shed. A first version stopped taking them from areas with a reactance. They are now taken as before, and dropped when the appraisal begins.

## Left open

- An operator's own solver that is slow leaves all these prices unknown. A stand-in for it, corrected by a few calls, was not tried.
- Every run starts its weights afresh, even one that keeps its flows. Storing them with the version might save most of its rounds.
- The check cannot judge a study with a model that only its own solver can express. Such solvers were tested against arithmetic, and PyPSA's against its translation.
