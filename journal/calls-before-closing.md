# Fewer calls before closing

Figures are single rehearsals on four shared cores, with pglib fleets and 100 buses an area. *Long* studies have 16 or 18 areas and 192 quarter-hours, and *hourly*
ones 14 areas and 48 hours. A wait is estimated from the calls' processor times, for 32 cores to 60 areas. Money is in thousands.
Tuning used seeds 140000 to 140003, 150000 to 150002 and 150006. Every change here applies only to a large study, except those to the dive, the proofs, the tolerances and the warm start.

## The problem

At sixty areas a scarce day priced for 45 rounds, and a solar one for 25. Fixing took 9 to 28 s, mostly for one area at each barrier. Traces showed five causes.

- A scarce hour's price climbed by 60% a round, to 2,600 typical ones, since secants trail a convex curve.
- An area at its limit is vertical in its net export. The weight on its ties was held to a hundredth of that, so flows slid 16 MW a round.
- The clearing's steps over the ramps end at 1% of the first. In a spike that left up to 80 MW, and doubled the price.
- A rough dive spent its time on single steps that led back to its first rounding. Areas that cost little searched longest, since every tolerance was a share of their own cost.
- One area's load pocket, which no plan avoids, counted as a loss by rounding. So a day took all nine rungs, with four rounds for each.

## Pricing

The measure is the proven lower bound after a fixed number of rounds. The estimated gap misleads: in a spike it was 1% where the bound was 0.03% short.

| Change | Gain by itself |
|---|---|
| A lower floor under the ties' weights in steep periods | Hourly scarce: the bound after 16 rounds rose by 4,000, and one test passed where two had been needed. |
| Weights follow a price beyond its earlier highs | The same day's bound after 16 rounds rose by 2,000 more, to where 25 rounds had been. With the floor, the long scarce day took 35 rounds and 3 tests, not 46 and 6. |
| Ridges and firm ties, on days with spikes | Long scarce: 29 rounds, with residuals of 0.22% and not 0.40%. Long solar: 22, not 28. The coordinator uses 0.1 core-seconds more a round. |
| The ties soften while the flows meet | Hourly solar: the bound after 9 rounds rose by 110 of the 330 that it lacked. |
| Ramped ties are cleared again within their slack | The hourly scarce day stopped swinging under ridges. Without ridges it gained nothing. |
| A flow with room begins those steps without a pull | A test's spike was 120 MW off, and is exact. Not measured in whole runs. |
| Tolerances twice as wide among more than 16 areas | Two rounds of a cold ordinary day and four of an update. Gaps are about 0.01% wider. |
| No proof of infeasibility below 10,000 typical prices, in the first 100 rounds | Up to two proofs of 6 to 8 core-seconds on the long scarce day |
| A warm start keeps a spike's weights | Not measured alone |

| Lost | Result |
|---|---|
| Ridges on ordinary days | The flows meet in 8 rounds and not 12, but the bound is no better. Sixty areas took 11 rounds and two tests, and 12 core-seconds of clearing. A hydro day took three tests. |
| Softening the weights on net exports too | The long solar day passed in 17 rounds, but its noon price had stopped at 20 typical ones and not 30. Closing then lost 480, not 120. |
| Weights that follow the area's own price, up and down | It overshoots, and at twice the power it diverges. |
| A secant for each tie | One round fewer on an ordinary day, and no convergence on a scarce one |
| Momentum in each period, by the angle between steps | One or two rounds at best |
| Secants that may move thirtyfold; finer breakpoints; other means of the quotes | Nothing |
| Looser solves while the targets are far | 12% cheaper a round, and slower to converge |

## Fixing

| Change | Gain by itself |
|---|---|
| A first rough dive keeps a class's rounding that loses under 0.2%, and measures by its demand's value. It mends only after 0.15%. | Ordinary: 4.9 s became 3.8, for 0.005% more. That trial had no limit of 0.2%. Without one, a pocket of small units lost 240 and not 40. |
| Two rungs on a day without spikes | 3.8 s became 2.9, at the same cost. One rung was no quicker, and 0.006% dearer. On a solar day two rungs were 0.04% dearer. |
| Firm ties on such a day | A quarter of the mismatch, and a round less of closing. In spikes they made the roundings 0.01 to 0.04% dearer. |
| No polishing, and bounds are tightened only after an agreement whose gap is wide | Two or three rounds, and up to 4 s for one area's proof |
| At most three rounds of repricing | Two in place of four saved 1.8 s of a solar day, and cost 0.006%. Three were not measured alone. |
| One area's loss counts for at most 0.3% of the value traded | Scarce 141006: 9 rounds, not 34 |
| Another rounding keeps the pockets' decisions | 5 s of that day |

## Whole runs, on unseen seeds

Pairs are before and after, at 16 areas that search as little as sixty do. An independent checker accepted every schedule.

| Study | Rounds of pricing | Rounds of fixing | Wait before settling, s | Gap, % | Cost, % |
|---|---|---|---|---|---|
| Ordinary 141008 | 17, 16 | 8, 3 | 20.0, 14.3 | 0.074, 0.087 | +0.010 |
| Its update | 9, 5 | 3, 3 | 8.6, 6.8 | 0.039, 0.051 | +0.013 |
| Solar 141012 | 23, 22 | 9, 10 | 22.4, 18.9 | 0.126, 0.158 | +0.028 |

The waits leave out the quotes, and count all bounds. Scarce 141006 and solar 141007 were unseen at first, and were then used to mend the rules.
The scarce one went from 41 to 30 s at the same cost. The solar one's gap was between 0.14 and 0.22% under six variants, against 0.145% before.

## A noon whose large units do not fit

Solar 150102 has sixty areas, and prices in 32 rounds. After its second rung the noon price rises without end: the large units leave a surplus in one zone.
The last rung then added 500 MW more, since it rounded all the small units before that price had risen. These are single trials from one pricing, so luck has a part.

| Rungs | Rounds of fixing | Wait for fixing and closing, s | Gap, % |
|---|---|---|---|
| Three | 13 | 38 | 0.71 |
| Two at a time wherever repricing reached its limit | 39 | 44 | 0.23 |
| **Two at a time once a spike has risen by a tenth** | 29 | 41 | 0.28 |

The second rule would slow nearly every hard day. Neither undoes the first rung, which is what is wrong, and the third has met no other study that sets it off.

## What stands in the way

- **Pricing's tail is a linear programme's.** No rule that was safe got a long hard day under 20 rounds. The areas would have to state their curvature.
- **Closing decides a solar day's cost,** and no figure of fixing predicts it. Fixings of one day whose residuals were within 90 of each other took 45 to over 340 core-seconds to close, and lost 120 to 480 more.
- **A barrier still waits for one dive,** of 3 to 5 s where an area has a pocket or a large unit at noon. The median is 0.5 s. Areas do not go on meanwhile.
- **An update's first call is 30% of its work.** It reads the files and solves from nothing, in 45 passes on a scarce day. It still fixes from nothing, too.
