# Trading in turns

Offers now [need each area's consent](bugs/s2-offers-need-consent.md). The measurements below were made when every small area made them.

## The problem

[Moves from the best agreement](improving.md) left 11 of 100 small studies over 0.5% too dear, and most runs used their whole two minutes. On 94 tuning studies
(70 with 5 to 15 units an area, and 24 scarce ones with 5 to 40) 12 were over 0.5% and 3 over 2%. The references are 45 s of HiGHS on the central problem, or any cheaper schedule that we found later.

Exact searches inside an area had gained nothing, but they had always been made against the penalty, which describes the neighbours by a straight line.

## A central mock-up first

One process with all the areas' models imitated two neighbourhoods, starting from the 18 schedules that were at least 0.2% too dear.

| Neighbourhood | Over 0.5% | Over 2% |
|---|---|---|
| None, but the best flows for those commitments | 11 | 3 |
| One area decides everything again, while the others keep their units and dispatch them freely | 6 | 1 |
| Then eight times: several areas decide in turn, and those still to come are relaxed | 2 | 0 |

The first alone, from the first agreement, did no better than the moves (15 of 71 over 0.5%, against 10), but took 7 s of processor time instead of 61. So we built both.
We did not try pools of plans or branch and price. To recombine plans the coordinator would need their costs by period, and a node of a tree would take ten rounds.

## What it took

These are the 21 worst of those studies. The later rows had only 75 s in all.

| Version | Over 0.5% | Worst, % | Mean, % |
|---|---|---|---|
| Moves alone | 12 | 5.8 | |
| Offers at 30 prices, then settle and confirm as after a move | 2 | 1.17 | 0.16 |
| Confirm at once, at the flows at which the offers clear within the ties' ramps | 1 | 1.09 | 0.14 |
| Prices on a logarithmic scale | 0 | 0.21 | 0.05 |
| The same, with random errors in the first area's bids | 1 | 0.78 | 0.09 |

- **Settling spoiled good commitments.** A few rounds of ADMM leave a mismatch of some MW in a scarce hour. The pump then started a unit that cost 4% of the day. An offer knows an area's capacity exactly.
- **A scarce hour needs fine prices far below its own.** With steps in proportion to that hour's price, a unit at 122 and one at 9,000 fell into one step.
- **Offers must be centred on the agreement's prices.** An offer moves all periods at once, so the units' ramps tie each period to where its neighbours were put. Centred on the relaxation's prices,
  the flows of one study stayed 0.3% too dear for its commitment. Now that is 0.004%.
- **Two digits of a residual could not rank the plans.** In one study the gap was 28% of the cost, and the last digit of a residual was worth 1%. So an area also sends the change of its residual.
  We did not measure this apart from the rest.

Four options of the first version went again: those errors in the bids, bids that respect the ties' ramps, a higher first premium with stiffer penalties, and a ban on new commitments while confirming.
Without them, and with the earlier end described below, 13 of the hardest studies were all within 0.47%. Windows as short as one period made no clear difference on nine of them.

## Where it does not help

With 100 to 140 units an area, on eight days with large units or rival stations, trading was 0.025% dearer than moves on average and 0.07% at worst, for three times the processor time. So only areas of under 100 units make offers.

An offer from a relaxation promises too much where a unit must start for one peak, because it is paid in all the periods around that. One scarce tuning study with 41 to 76 units an area stayed 1.2% too dear for that reason.

A period's book takes 0.5 ms to clear with 12 areas, and up to 0.25 s with 60, during which the coordinator does nothing else for that run. So a run of over 16 areas uses moves alone.
Books of only the nearest areas would lift that limit.

## When to stop

Most gains came within 30 s of the one before. A run in which all the areas trade now stops after 25 fruitless attempts for each of them, where it was allowed 400 in all. An attempt takes more processor time than a move did,
so a hard small study uses two to three times as much as before, although it ends sooner.

## On unseen studies

Of 60 studies at ba4f1fe, 58 were within 0.5%, which is short of the target. Afterwards we ran the two misses with moves alone, so they are no longer unseen. `tiny-areas` 20203 went from 1.5% to 3.0%.
But `medium-areas` 20204, a solar day with networks, went from 5.8% to 0.07%. Its first dive was very poor, an offer knows nothing of a network, and moves had only 15% of the later attempts.
The share of trading now falls to nothing as attempts fail. That study then ended 0.48% too dear, and the other stayed at 1.5%. [Fifty further studies](earlier-figures.md#fifty-small-studies) had none over 0.52%.

Twelve areas of 8 to 30 units with 48 periods ran once on real processes. The coordinator took 50 ms a round and 402 MB, and a worker up to 727 MB.

## What it costs in privacy

A coordinator could always have asked for an area's supply curve point by point. Now an ordinary run with a wide gap does ask, and it passes the sum of the others' curves to the area whose turn it is.
[The guarantees](../docs/guarantees.md#what-the-answers-reveal) say so. We rejected sending each area the others' separate offers, which would have been simpler and would have covered the ties' ramps.

The first version also had an area say whether its turn had changed its unit commitment, which saved the confirming of idle turns. That bit is not a tie value, a multiplier or a
residual, so it is gone (461d2fe). The coordinator now compares the area's offers before and after a turn. The change of a residual is now sent only by areas that make offers.

## Another stiffness in each attempt

Successive attempts used to start from four different multiples of the penalties. [Two ablations](ablation.md) found no gain in that, and no test needed it, so it is gone. With it went the small gain that
the modelled days had shown for stiffer penalties outside a move's window: 0.01% on 800 seeds, and none on 240 or on 16 other kinds of day. The test of that heuristic now shows only that it happens.
