# What an update spends its time on

**Problem.** On 32 cores, updates of sixty areas took a third to four fifths of their cold run's time, and 74 s beside three slow areas. An attempt to hold the
old flows took 10 to 15 s of some, and failed. The steps for shedding had never been timed in a large study.

Figures are single rehearsals on a busy machine, with tuning seeds from 300000. *Twelve* is the brief's size. *Thirty* has 30 areas of 100 buses over 48 hours,
with stores, N-1, losses and shared limits. Updates begin after a quarter of the horizon. A slow call takes 40 s.

## Whether to hold the old flows

The estimate of their loss was compared with the whole allowed gap. It leaves out whole units, but the allowance includes them, so on a hard day almost anything passed.
We forced the attempt after random changes of demand, of 0.2 to 2%, on twelve and thirty. These are the estimate's growth over the version's own, as a share of the saving for which flows move:

| The attempt | Shares |
|---|---|
| Held | 0.17, 0.22, 0.25, 0.35, 0.39 |
| Failed | 0.04, 0.20, 0.27, 0.48, 0.52, 0.59, 0.60, 1.3, 1.8, 2.0, and four of over 10 |

The old test let through all but the last five. **The limit is now 0.5,** which keeps the five that held and spares five more attempts. It was chosen on these runs.
The one at 1.3 was a scarce day's new forecast. Four attempts still fail, since new plans at the old flows lose several times the estimate.

The version's own loss is estimated under today's limits, so a raised limit hardly counts as a change. The attempt is then made, and fails on its proven gap.

**The new estimate needs no bound.** So an area whose plan has fallen proves none until it confirms. In the first call over 144 periods that was
0.19 of 0.55 s for a thermal area, and 2.7 of 3.3 s for a hydro area, which all the others wait for. An update that holds the flows spends the same time one round later.

**Beside a slow area the attempt was not given up,** although the others' residuals were twice the allowance, because their flows had met and only that area's
answer was lacking. Twelve's update on a new wind forecast took two slow calls and 84 s. It takes one, and 45 s.

## The bound beside slow areas

A slow area's bound is a tangent at its own prices, and the others must prove theirs at prices that fit it. These are the gaps that pricing leaves, in thousands.

| Prices | Thirty, ordinary update | Thirty, scarce update | Twelve, cold |
|---|---|---|---|
| Cleared against the tangents, as before | 421 | 9,853 | 193 |
| The market's, with the tangents' on their ties | 407 | 11,779 | 389 |
| **[Fitted to the quotes](fitted-prices.md), with the tangent as a quote that never changes** | **309** | **4,667** | **178** |
| Fitted to quotes that are centred on the clearing | 306 | 5,280 | 180 |

Nine more rounds took the ordinary update from 227 to 175, or to 106 against a flatter stand-in, and the scarce one from 5,505 to between 3,200 and 4,500 without a trend.
That is 0.01% of the cost on an ordinary day, so it was not built.

**Bands now shape the stand-in of every slow area that has no slow neighbour.** Before, only a lone one's did. These are cold runs of thirty with three slow areas:
seconds, plans, and the proven gap. The first row's bounds were not yet fitted.

| Day | Slow neighbours | Straight stand-ins | Bands | Change of cost | Bands, and pricing to the end before each plan |
|---|---|---|---|---|---|
| Ordinary | No | 96, 2, 0.20% | 97, 2, 0.21% | -0.003% | 97, 2, 0.19% |
| Scarce | No | 192, 4, 0.38% | **153, 3, 0.13%** | -0.017% | |
| Solar | No | 94, 2, 0.22% | 98, 2, 0.27% | +0.007% | |
| Scarce, not fitted | Yes | 188, 4, 0.52% | 191, 4, 0.19% | -0.06% | 157, 3, 0.62% |
| Solar, not fitted | Yes | 96, 2, 0.34% | | | 187, 3 and a certificate, 0.32% |

For neighbours the results are as mixed as [before](a-band-that-cannot-follow.md#slow-neighbours-on-a-scarce-day), so they keep straight stand-ins (H1651).
With nobody slow, the three days are proven within 0.09, 0.12 and 0.16%.

We did not let the band prove a bound. That would be a solve of the relaxation, which is what the slow area's 40 s stand for.

## The steps for shedding

Generated studies have no price of shedding, so the benchmarks take no steps. We gave one of 3,000 to a scarce day of 18 areas with stores, which then sheds 17,500 MWh.
Its cold run takes 45 rounds and 58 processor seconds.

| Update | Rounds | Processor seconds | Pricing with free levels, rounds | With caps |
|---|---|---|---|---|
| The same files | 56 | 69 | 14 | 5 |
| 6% more demand in three hours | 88 | 80 | 20 | 24 |
| 80% more in one area | 101 | 86 | 30 | 22 |

So an update that sheds takes 1.2 to 1.5 times the work of its cold run. That was not measured at sixty areas.

| Tried or weighed | Verdict |
|---|---|
| Forbid all shedding, where there is no time for both steps | Built, and undone for its wrong answers: see [H2970](bugs/h2970-a-hurried-update-is-refused.md). |
| The same whenever pricing with free levels sheds nothing | Weighed. It would start a large unit where a few MW are cheaper to shed. It is also the rare case: at a usual price of shedding, stores are emptied first. |
| End the free step at its first agreement that sheds nothing | Weighed. Its search may find that shedding is cheaper, so this too buys time with money. |
| An area proves that no flows could lower its shedding | Weighed. Nearly every tie relieves a pocket a little, so it would seldom succeed. |
| Start the last step, period by period, from whichever earlier step's prices are higher | Tried in five updates. Its pricing took 9, 6, 8, 7 and 5 rounds, for 24, 22, 21, 7 and 7. But the whole runs took 111, 79, 74, 49 and 54, for 88, 101, 87, 49 and 54, and two were 0.007 and 0.013% dearer. Not kept. |

## At full size

Sixty areas with hydro, N-1, losses and shared limits over 192 periods (seed 300000) had three slow areas, two of them neighbours. With a core for each area, the cold run took 127 s with two plans,
and the update on a new wind forecast 73 s with one. Its first round took 1.1 s. Both were proven within 0.17%, of which about half is what pricing left beside the tangents. An independent checker accepted both.
So the targets of 100 s, 60 s and 0.1% are missed. No area was absent, and there is no figure for this seed from before the changes.

Afterwards the [trial of updates](updates-on-todays-files.md) ran on 92 new tiny studies, 71 of them beside a slow area. None had a false bound or shed needlessly.
Three beside an area at 40 s ran out of time: two were 0.5 and 1.8% dear, and one searched again on the same files. The last two did so before these changes too. The first, seed 300117, had passed.

## What stands in the way

- **An update beside a slow area is a quick one and 40 s.** The others wait for the plan, and cannot fix their units meanwhile without its band.
- **A cold run takes two plans, or three on a scarce day.** The first is made against a stand-in that trades nothing. On thirty it missed the market by 5 to 120 tolerances.
- **In a price spike a tangent is loose,** by the error of its price times the ties' spare capacity. Only another slow call mends that.
- **Shedding takes two negotiations,** since the two problems have different optima.
