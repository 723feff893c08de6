# Hiding units' sizes from a proof

## The problem

[Branch and price](branch-and-price.md) asks a tiny area for its best plan at many prices. Such a plan has nearly every unit at a limit, so two of them differ by a unit's size.
`python -m bench disclosure --tiny 10 --seed 600000` found 38 sizes beyond chance, against 21 without alternatives. The aim is at most half as many again.

## Options

| Option | Result |
|---|---|
| Narrower first multipliers | 35 sizes, and one study 29% too dear: see [the roundings' entry](cancelling-errors.md#what-alternatives-reveal). |
| Noise of a few kW on the exports | Not tried. It would pass the measure and hide nothing, so the measure now also matches within 30 kW. |
| A mixture of two plans | Not tried. It may lie in a hole, and then no split can remove it. |
| **A real plan with the same units on, a secret way inside their limits** | Kept. |

The area moves its draw by up to a tenth of its largest unit, but gives up only 10 to 30% of what its best plan gains over the coordinator's. Its bound stays exact. So the search
still converges, and comes near only those limits that the cheapest mixtures need. The random numbers are seeded by the plan's own cost, which never leaves the area.

**Wrong guess:** that three proofs then failed because a scarce study needs the limits exactly. The coordinator had taken each plan for the area's best, and closed nodes too soon.
It now goes by the bound, except beside an engine. A step of under 30 kW is left out all the same.

## Results

Sizes that matched, less the decoys that did, in single rehearsals. The first figure is within 1 kW, and the second within 30 kW.

| Seeds | Units | Without alternatives | Before | Now |
|---|---|---|---|---|
| 600000 to 600009 | 49 | 21; 10 | 38 | 25; 10 |
| 21 to 30, unseen | 61 | 32; 9 | 40; 28 | 28; 8 |

Part of that gain is noise: more different answers match more decoys. In the second row, 43 sizes matched before and 38 now, and the decoys rose from 3 to 10. On seeds 1 to 10 the first version took 21% more calls.
Twelve unseen trials of costs, from seed 810000, had no finding.

## What is left

- An engine that only takes bids still gives its best plan. To move it would take two more calls to the engine.
- A coordinator that asks again and again for one plan comes within 30 kW of its limits. This hides sizes from an ordinary run, and not from an attack.
- A twin gives its best plan too. With nearly best ones, [W471](bugs/w471-an-engine-beside-a-twin.md)'s study was 35% too dear after its 220 s. That search needs about 800 rounds as it is.
  Such a scarce study with the built-in solvers must take longer too.

The slower columns happen to solve seed 7161 beside a black box, and 7302. That is luck, since 7701 is still refused and 7774 is 5% too dear. So W920's test now has seed 7701.
