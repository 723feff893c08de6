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
  afterwards. But those runs are dear, by up to 2.2%. We chose that over a refusal, and it is the weakest part of the test.

To raise the weights in proportion to the price, so that it climbs faster on a scarce day, made no clear difference.

## A bug on the way

A slow area whose solver proves no tangent is asked for a bound after its plan. The run then named the state of that bound as the one to publish,
which has no plan. The modelled areas of the tests had hidden this, by keeping a plan through a bound.

## What is left

- An engine that proves bounds is asked for one after the test, and the run waits for that call. It could run beside the next one.
- Without bounds nothing proves that no agreement exists, beyond what the ties' limits and the other areas show. Such a run ends at its deadline.
- Prices climb by about half with each call, so a scarce day with many engines needs 15 calls or more.
