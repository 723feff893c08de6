# Integer-only areas

## The problem

An operator's engine takes bids and returns a whole plan, in about 40 s. It cannot be relaxed, so it cannot price, fix or settle. In earlier
trials such a run was refused, still pricing, at its deadline. Those trials also showed that ADMM on whole plans works. But they ended after a
fixed number of calls, with three sets of constants. We needed one mechanism from one such area to all, and a test for when to stop.

## The choice

An integer-only area is a [slow area](plan-first.md) whatever its pace, and uses the same plan stage, stand-in and confirm stage.
[docs/method.md](../docs/method.md#integer-only-areas) describes what differs. All figures on this page are rehearsals with the built-in dive
behind the bids, unless they say otherwise. *Excess* is over the cost that the ordinary method reaches on the same study.

## Results

These are from before [the later changes](#scarce-days-and-poor-engines), which have figures of their own.

These are full-size studies on the reporting seeds, with engines at 40 s a call and other areas at 2 s. The validator accepted every schedule.
Seconds and excess are the median and the worst.

| Integer-only areas | Run | Studies | Seconds | Excess in % | Target |
|---|---|---|---|---|---|
| 1 | cold | 19 | 126, 224 | 0.019, 0.090 | 180 s |
| 1 | intraday | 19 | 68, 110 | 0.007, 0.023 | 130 s |
| 4 | cold | 20 | 328, 472 | 0.021, 0.052 | 390 s |
| 4 | intraday | 20 | 148, 192 | 0.010, 0.032 | 210 s |
| 12 | cold | 20 | 420, 481 | 0.015, 0.036 | 480 s |
| 12 | intraday | 20 | 160, 360 | 0.015, 0.109 | 320 s |

The twentieth study with one engine had an agreement, and was still looking for a cheaper one when we stopped it at 120 s of processor time.

**The row for twelve areas, cold, is a second measurement.** In the first, five runs were over 0.1% and seven took 640 s or more. Those that we looked into had
declared a typical price of 1,000 where the market's was 50, and their first plans ran to the ties' limits. The first terms are now fifteen times as stiff.
We had tried that on tuning seeds and seen no gain. The intraday row is from before that change. Its three dearest runs, at 0.08 to 0.11%, took at most 200 s and 0.045% after it.

Hard days, cold, eight studies each. They too are from before that change. Up to two studies in a row have no excess, because we gave up their reference runs.

| Integer-only areas | Day | Committed | Seconds | Excess in % |
|---|---|---|---|---|
| 1 | scarce | 6, and 2 given up | 134, 156 | 0.010, 0.051 |
| 1 | solar | 8 | 97, 154 | 0.029, 0.145 |
| 4 | scarce | 8 | 444, 524 | 0.038, 0.098 |
| 4 | solar | 8 | 365, 476 | 0.015, 0.116 |
| 12 | scarce | 8 | 660, 760 | 0.033, 0.209 |
| 12 | solar | 7, and 1 given up | 600, 720 | 0.051, 0.126 |

*Given up* means after 190 s of processor time. Seconds are of the runs that have an excess. On five tuning seeds that we chose for being hard, scarce days went worse:
two runs with four engines and one with twelve were refused at the deadline, and others were up to 0.5% dear.

- **Without prices from the engine**, on six studies, one engine cost up to 0.15% and four up to 0.07%, in about the same time. Twelve cost up to 0.05%.
- **Small areas** with quick engines: of 20 studies with every area integer-only, 14 finished within 120 s of processor time, and one of those was over 0.5%, at 0.84%.
  With one engine 11 finished, all within 0.5%. Before runs searched so long for a cheaper agreement, all 40 on tuning seeds finished, and one was over 0.5%.
- **One of three RTS-GMLC areas**, each in turn on four days: 2 to 8 calls, and a median excess of 0.49%, but 1.9% at worst. With HiGHS's branch and bound as the engine it was
  3 to 10 calls, 0.43% and 1.5%, and one run was given up. The aim of four calls and 0.5% is met in only a few of them.
- **A true mixed-integer engine at full size.** HiGHS started from a dive and had 65 s a call, in the smallest area of three studies (308 to 445 units). Each run took one plan and one bound,
  in 112 to 158 s, at an excess of 0.009 to 0.029%. The proven gaps were 0.02%, 0.04% and a useless 160%, which delayed nothing. In the area with the most
  tie capacity of one study, HiGHS proved no bound in 85 s.

## What we tried, on tuning seeds

*Quick* studies have six areas of 100 to 140 units, which is lumpier than full size.

**The weight on the split between an area's ties.** Bids hold the split stiffly, so a congested area reports large price differences, and a soft
curve in the clearing then overshoots. A stiff one converges too slowly, and the test passes early. With every area integer-only:

| The least weight on a tie | Ten full-size studies: calls, worst excess | 18 quick ones: over 0.1% |
|---|---|---|
| The net weight, in all periods of a congested area | 9.6, 0.072% | 4 |
| 0.3 of it | 10.4, 0.054% | 4 |
| 0.1 of it | 11.8, 0.057% | 2 |
| **The net weight, in the congested periods only** | 10.0, 0.046% | 1 |

With the second row as the base, weights that do not grow took 11.0 calls, and up to 20 on quick studies. Weights that do not follow secants took 12.9, and a step
of 0.9 took 12.3. A step of 0.6 took 9.6 and cost half as much again. Stiffer terms in the first call gained nothing here.

**Keeping the ramps in every call**, so that any plan could be the last, was our first design. An area that is confined quotes the price of the confinement, and
those spikes upset the rounds. Five quick studies took 13.4 calls with it and 12.0 without, and the worst excess fell from 0.23 to 0.10%. Now only a plan that may be published is confined.

**A firm premium of 3,000 typical prices**, as in the earlier trials, cost 2.5% on a small study, where an area started a unit for a few MW. The premium now makes
the whole remaining mismatch worth a small share of the value traded, and that study cost 0.2%. A softer first premium, of 0.3, gained a little on ordinary days and lost much on scarce ones.

**Pinning a quick engine's plan** cost 9.4% on another small study, whose other areas paid anything to follow it. Only a plan that was dear to get is pinned now.

**Prices read from the steps.** To give each tie the price that it was offered at its export looked exact. But steps are coarse, the differences between
ties looked like congestion, and the flows round loops swung: on an RTS-GMLC day the estimated loss rose to 43% of the value traded, where it stayed within 7% with the engine's own prices. The ties now get one price as far as their steps allow.

## The stopping test

We began with the candidate from the earlier trials, the product of the residuals within 0.1% of the value traded. It had two faults.

- **Stiff weights pass it at any prices.** A modelled area whose costs leapt fourfold with every call passed after 15 calls. The weights are now
  limited, and the dual residual is tested alone as well. `TestPlansThatNeverSettleAreNotPublished` fails without that.
- **Lumpy areas never pass it.** RTS-GMLC trades little, and its winter day stayed at 0.4 to 7% for 29 calls. So the test allows for whole units. On scarce days, where an hour's price
  is hundreds of times the usual one, 9 of 20 quick runs with several engines were refused until that allowance went by the hour's own price. One was
  afterwards. But those runs are dear, by up to 2.2%. We chose that over a refusal, which was wrong: see [W17](bugs/w17-engines-stop-too-soon.md).

To raise the weights in proportion to the price, so that it climbs faster on a scarce day, made no clear difference.

## A bug on the way

A slow area whose solver proves no tangent is asked for a bound after its plan. The run then named the state of that bound as the one to publish,
which has no plan. The modelled areas of the tests had hidden this, by keeping a plan through a bound.

## Scarce days and poor engines

**Why scarce days were refused.** Prices climb from 40 to tens of thousands in about 14 calls, which leaves eight. By then most areas are at their
limit. The pump handed the last 18 MW from one such area to the next, at 40 s a step, until the deadline. The coordinator now shares a mismatch in one clearing,
among the areas that have missed least often. The tolerances also begin to widen after five calls instead of ten, and the firm premium is four times as high,
because misses of about 1 MW had cost ordinary days a third call to confirm.

We tuned on twelve quick scarce studies, most of them chosen for being hard. The mean excess counts each run as at most 1%.

| Variant | All engines: refused, worst seconds, mean excess | Four engines: the same |
|---|---|---|
| Before | **2**, 900, 0.49% of the others | 0, 714, 0.49% |
| Sharing | 0, 760, 0.54% | 0, 686, 0.48% |
| **Sharing, earlier widening and the firmer premium** | 0, 727, 0.59% | 0, 800, 0.55% |
| The same, and weights that stay low once a price has swung back | 0, 806, 0.63% | 0, 766, 0.61% |
| The same as the third, and the widest tolerances once the estimated loss rises | 0, 727, 0.59% | 0, 799, 0.55% |

So the refusals went, and **such days are no cheaper**: the worst run of the chosen variant was 6.4% dear. The test can pass while a scarce hour is still some hundreds
of MW short, and the last MW are then bought at any price. We tried to make prices climb faster, by weights in proportion to the price, by a higher limit on them, and by momentum.
Some of those lowered the excess with four engines, but none did with all, and the bolder ones brought refusals back.

**Small areas with poor engines are still refused at times.** With three areas of 15 units, no prices, a gap of 2 to 5% and 40 s a call, the estimated loss falls for six calls
and then rises, because the weights stiffen at the kinks of the costs and the prices swing. Three runs of 16 were refused. A lasting limit on the weights after each swing
cured that (none of 24), but left a scarce hour of the larger studies too soft, and one of those ended 28% dear. A limit that relaxes again, or falls with the sum of the swings, did not cure it.

**The extra rounds between an engine's calls** (`engine-rest`) gained nothing on 24 quick studies, and we deleted them. Egret then took eight calls instead of three on the summer day of RTS-GMLC,
and cost 0.61% instead of 0.28%, so they are back. Their test uses the modelled day on which they gained most, of 24 that were mostly even.

**A shortage** is now proven from the relaxation of each integer-only area's pglib-uc file, without a call to its engine. Twelve quick shortages were all refused with a proof, after 60 to 530 s.
One that is small enough to pass the stopping test still ends at the deadline.

### Figures after these changes

These are full-size studies on the reporting seeds from 20200, with the method of f7d5f60. **None was refused.** Rehearsals were checked by the validator, and runs on
a cluster by a second checker too. Each cluster had three replicas and six workers an area, on one machine with eight cores.

| Integer-only areas | Run | Rehearsed seconds | Target, and runs of 20 that met it | Excess in % | Within 0.1% | Real cluster, s |
|---|---|---|---|---|---|---|
| 1 | cold | 117, **402** | 180 s, 19 | 0.024, **0.82** | 19 | |
| 1 | intraday | 66, 76 | 130 s, 20 | 0.005, 0.03 | 20 | |
| 4 | cold | 282, **652** | 390 s, 18 | 0.025, 0.06 | 20 | 245, 283 |
| 4 | intraday | 152, **758** | 210 s, 19 | 0.019, 0.07 | 20 | 144, 151 |
| 12 | cold | 400, **560** | 480 s, 18 | 0.028, 0.07 | 20 | 321, 361 |
| 12 | intraday | 140, **481** | 320 s, 18 | 0.023, **0.11** | 19 | 120, 121 |

One study, 20219, which has a network in every area, gives the worst time of every row. With the earlier settings its run with four engines was refused.
The real runs were of the first two studies, and took within 5 s of their rehearsals.

| Integer-only areas | Day, cold | Studies | Seconds | Excess in % | Over 0.1% |
|---|---|---|---|---|---|
| 4 | scarce | 8 | 448, 638 | 0.024, 0.23 | 1 |
| 12 | scarce | 8 | 605, **850** | 0.075, 0.37 | 3 |
| 4 | solar | 4 | 350, 382 | 0.018, 0.05 | 0 |
| 12 | solar | 4 | 480, 520 | 0.024, 0.04 | 0 |

One scarce study with twelve engines also ran on a real cluster, and committed after 736 s, against 728 s in rehearsal.

## What is left

- An engine that proves bounds is asked for one after the test, and the run waits for that call. It could run beside the next one.
- Nothing proves a shortage among engines that have their own file formats. Such a run ends at its deadline.
- Prices climb by a half to double with each call, so a scarce day with many engines needs 15 calls or more.
- The weights should stiffen in a scarce hour and soften at a kink, and we have found no rule that does both.
