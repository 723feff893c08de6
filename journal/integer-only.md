# Integer-only areas

## The problem

An operator's engine takes bids and returns a whole plan, in about 40 s. It cannot be relaxed, so it cannot price, fix or settle. In earlier
trials such a run was refused, still pricing, at its deadline. Those trials also showed that ADMM on whole plans works. But they ended after a
fixed number of calls, with three sets of constants. We needed one mechanism from one such area to all, and a test for when to stop.

## The choice

An integer-only area is a [slow area](plan-first.md) whatever its pace, and uses the same plan stage, stand-in and confirm stage.
[docs/method.md](../docs/method.md#integer-only-areas) describes what differs. All figures on this page are rehearsals with the built-in dive
behind the bids, unless they say otherwise. *Excess* is over the cost that the ordinary method reaches on the same study.

RESULTS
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
of 0.9 took 12.3. A step of 0.6 took 9.6 and cost half as much again. Stiffer terms in the first call gained nothing.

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
