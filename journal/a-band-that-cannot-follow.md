# A band that cannot follow

## The problem

Sixty areas with three slow ones took 329 s on 32 cores for seed 150109, against 77 s for seed 140004. Confirming took 239 s of that, in calls to the slow solvers.

Figures are single rehearsals, in which a slow call takes 40 s and every other area has a core. Their answers were recorded, so two variants share everything up to where they part.
A *distance* is the estimated gap of the slow areas, in multiples of the loss that the plans' stopping test tolerates. That test passes up to 4 where all have bands.

## The cause

The rehearsal took 282 s. It went wrong before fixing began.

1. The first plan of `isenvale-4` imported 3,418 MW on one tie in period 173, and stopped units for that. Its neighbour's network could deliver about 900.
2. The neighbour's price on that tie had only reached 29, against the plan's 12. So the distance was 1.2, and the test passed. It counts on the band to take up the rest.
3. The band could not import less than about 2,730 MW there. In seven rounds of fixing, the price rose to that of a shortfall, and both areas fixed their units at such prices.
4. Only the slow solver could end the conflict, and it makes no bids. So closing spent five rounds of bids on the neighbours, and handed over to the pump, which called that solver three times.
5. The first agreement came at 209 s, and was **4% dear**. Relief took another call, and a second attempt mended the rest.

Relief and brisk fixing were suspected, but came after the harm was done.

## Options

| Option | Result |
|---|---|
| A stricter test on the plans | It cannot tell the cases apart. Three sound plans at sixty areas had distances of 0.90, 1.01 and 1.03, against this one's 1.22. The tolerance is a share of the whole continent's trade, and no price shows a wall before the band has been asked. |
| **Repeat that test on the bands' own answers while fixing, and plan again if it fails** | The distance was 0.8, 3.3 and 12.8 in the first three rounds of repricing. With a second plan the run took **103 s**, and its proven gap was 1.71 million against 3.38. An independent checker accepted the schedule. |
| The same, but counting the dropped attempt | The next was then fixed as carefully as any later one, and was at rung 6 of 9 after 25 rounds. As a first attempt it takes three. |
| The same in small studies | It changed 5 of 280 days of the Go tests. One was 281 s sooner and 0.7% cheaper, and four were 63 to 162 s later and up to 0.5% dearer. A single unit can make that distance there, so they do without. |

The second option is commit 01241eef, which is not yet on the main branch. It adds no state, and applies only before the third plan.

**Other seeds show that it does no harm, but not that it gains,** since none of them sets it off. These are the largest distances in any round of repricing, against its limit of 4.

| Three slow areas of | Seeds | Largest distance | First agreement, s |
|---|---|---|---|
| 60 | 160023, 160024, 160025 | 0.16, 0.11, 0.72 | 55, 66, 99 |
| 16, ordinary days | 160000, 160003, 160004, 160005 | 0.17, 0.07, 0.39, 0.09 | 96, 95, 94, 136 |
| 16, scarce and solar | 160001, 160002 | 0.02, 0.52 | 431, 152 |

## A slow confirmation in a meshed grid

`europe-n1`, seed 150104, once spent 44 s in the pump after firming, on 32 cores. **The cause is still unknown.** Firming's plans met in one round in all seven runs on another machine: that seed as a rehearsal,
on a real cluster, and under three other settings of firming, and two other seeds. The largest mismatch was 0.016 MW, against a limit of 0.05.

The rehearsal and the cluster gave the same gap to the cent, so the service is not what differs. The slow run had parted earlier: it priced for 38 rounds and fixed for 30, against 41 and 20.
One area reports a shortfall in its plan in four of the six rehearsals, which looked like the cause. But it is about 0.0005 MW, a tenth of what the validator allows.

## What stands in the way

- **The second plan costs 40 s,** because the first is made before any neighbour has been pushed to its wall.
- **Slow neighbours on a scarce day take many plans.** Seed 160001, with 16 areas of which two slow ones share a tie, took eight plans to pass the test, and two more to narrow its gap. Scarce seed 160006 was stopped unfinished after four.
  Every one of those studies of 16 areas took at least two plans, where two of three at sixty took one.
- **Closing cannot ask a slow area for other units.** A conflict that is too small for this test still costs five vain rounds of bids, and then the pump's calls. That was not seen in the runs above.
