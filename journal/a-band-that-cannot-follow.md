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

The second option is `bandsCannotFollow` in `band.go`. It adds no state, and applies only to the first attempt of a large study, before the third plan.
The new plans start from the prices at which pricing had stopped, and not from those that fixing has driven up.

Its first code was lost, and it was written again from this entry. The figures above, and the other seeds below, are from that first code. These are from the present one, on another machine:

| Seed 150109, one rehearsal each | First agreement, s | End, s | Calls to `isenvale-4` | Proven gap | Cost |
|---|---|---|---|---|---|
| Without it | 311 | 384 | 7 | 2.77 million | 1,920.76 million |
| With it, after distances of 1.0, 3.9 and 13.8 | 98 | **99** | 2 | 1.64 million | 1,920.25 million |

The independent checker accepted the second schedule. `TestALargeStudyPlansAgainWhenABandCannotFollow` has to stop the plan's units itself, since none of 16 large days of the Go tests' fleets set the test off.

**Other seeds show that it does no harm, but not that it gains,** since none of them sets it off. These are the largest distances in any round of repricing, against its limit of 4.

| Three slow areas of | Seeds | Largest distance | First agreement, s |
|---|---|---|---|
| 60 | 160023, 160024, 160025 | 0.16, 0.11, 0.72 | 55, 66, 99 |
| 16, ordinary days | 160000, 160003, 160004, 160005 | 0.17, 0.07, 0.39, 0.09 | 96, 95, 94, 136 |
| 16, scarce and solar | 160001, 160002 | 0.02, 0.52 | 431, 152 |

## Slow neighbours on a scarce day

Seed 160001 has 16 areas, of which three are slow and two of those share a tie. It took eleven plans. From the second on, each area's net export was within a few per cent of its target.
But in the scarce hour its split between the ties swung by up to 3,000 MW, since a straight stand-in knows nothing of the area's network. The band does.
Pricing in the bands had [failed for neighbours](slow-areas-in-a-band.md#two-slow-neighbours) in studies of twelve areas, so we tried it in large ones only, by widening the last condition of `pricesInBand`.

These are single rehearsals: the seconds, and in brackets the calls to each slow solver. The seeds from 831000 make no further attempts, and all but the last were used to choose between the two variants.

| Seed | Day | Straight stand-ins | Bands from the first plan | From the second | Its cost, against the first column |
|---|---|---|---|---|---|
| 160001 | Scarce | 476 (11) | 244 (5) | 242 (5) | −0.009% |
| 831001 | Scarce | 197 (4) | 159 (3) | 153 (3) | −0.006% |
| 831006 | Scarce | 289 (6) | 209 (4) | 250 (5) | +0.051% |
| 831002 | Solar | 158 (3) | 114 (2) | 155 (3) | +0.002% |
| 831000 | Ordinary | 134 (3) | 140 (3) | 136 (3) | −0.017% |
| 831003 | Ordinary | 95 (2) | 99 (2) | 97 (2) | −0.028% |
| 831004 | Ordinary | 99 (2) | 141 (3) | 96 (2) | −0.005% |
| 831011 | Scarce | 563 (12) | | 435 (9) | **+0.78%** |

From the first plan is sooner on two hard days, but it cost an ordinary day a call. From the second cost none, and seed 150109 took 103 s with it.

**Neither is kept.** On the one seed that we tried after choosing, the schedule was 0.78% dearer, with a proven gap of 16.6 million against 6.6. We do not know why, nor how much further attempts would win back.
The stopping test uses the stand-ins' weights, so bands that stiffen those may let it pass too early. That is the first thing to look at.

## A slow confirmation in a meshed grid

`europe-n1`, seed 150104, once spent 44 s in the pump after firming, on 32 cores. **The cause is still unknown.** Firming's plans met in one round in all seven runs on another machine: that seed as a rehearsal,
on a real cluster, and under three other settings of firming, and two other seeds. The largest mismatch was 0.016 MW, against a limit of 0.05.

The rehearsal and the cluster gave the same gap to the cent, so the service is not what differs. The slow run had parted earlier: it priced for 38 rounds and fixed for 30, against 41 and 20.
One area reports a shortfall in its plan in four of the six rehearsals, which looked like the cause. But it is about 0.0005 MW, a tenth of what the validator allows.

## What stands in the way

- **The second plan costs 40 s,** because the first is made before any neighbour has been pushed to its wall.
- **Slow neighbours on a scarce day still take many plans,** as above. Every study of 16 areas took at least two, where two of three at sixty took one.
- **Closing cannot ask a slow area for other units.** A conflict that is too small for this test still costs five vain rounds of bids, and then the pump's calls. That was not seen in the runs above.
