# Slow areas and twins among sixty

Each figure is from one rehearsal of a full continent, with 40 s for a slow call and at most 0.5 s for a quick round.
Both seeds were used in tuning. No unseen seed, update or study of twelve areas was measured.

## Three slow areas

On seed 42005 the schedule was dear, by at least 1.8%. A congested slow area's plan divided its export over 1,000 MW away from its targets, at
almost the same prices, so the stopping test passed. The flows were pinned to such plans, and two neighbours' networks could hardly take them.
Their residuals were 79 million before relief and 39 million after it, in a cost of 2,019 million.

| Rule | Seconds | Rounds | Gap bound |
|---|---|---|---|
| Follow the plans | 168 | 94 | 2.09% |
| Unpin them once a neighbour is short and has lost 1% of the value traded (first agreement only) | 104 | | 0.50% |
| **That, and the slow areas first confirm under the least premium** | 150 | 57 | 0.25% |

The last costs 1,981 million. It misses the target of 0.1%, of which pricing alone leaves 0.06%.

## Sixty engines with twins

This is not fixed. On seed 42004, closing took the mismatch from 402 to 1.4 MW in three calls. One area's wall was still passed after
it had planned afresh, so nearly all engines planned afresh. They missed new targets, and 211 MW were open again.

That area's wall opposes a neighbour's on one tie. The clearing leaves the whole excess on the first, so the neighbour is never
chosen to yield. We suspect the steps over the ramps, but have not shown it.

| Trial | MW open after each call |
|---|---|
| As it is | 402, 23, 1.4, 211 |
| The opposed neighbour yields next (not committed) | 402, 23, 1.4, 17, 364 |
| Further full calls start from the last plan | 402, 7.6, 7.6, 7.1 |
| That, and the built-in engine searches around its misses | 402, 7.6, 7.6, 6.7, 1.4 |

The last then fell back to the engines' own rounds, since four stalls end closing however many areas there are. The others were stopped.
The commit "Start an engine's further full calls from its last plan" has it. Three things are untried: that start together with the neighbour's yielding,
keeping the walls of engines that plan again, and counting stalls by area.

## Decision

The rule for three slow areas, bc9436ec, is not adopted, and [another](bugs/kw2-plans-far-from-their-targets.md) has since been. It gained only on the seed that it was made for, and [the one unseen continent](final-figures.md) was refused with it as without it.
