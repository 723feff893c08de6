# Closing by walls and bids

Figures are single rehearsals up to the first agreement, with pglib fleets, 192 quarter-hours and 100 buses an area, on five busy cores. They have 20 areas unless stated.
A *wait* is worked out from the calls' processor times, for 32 cores to 60 areas. It leaves out the service and the coordinator.

## The problem

Solar days left fixing about 0.1% from their bound, and left [the pump](pump.md) at 0.16 to 0.51%. The pump triples the premium of every area in an open period, and each area then
pays for its own miss. Beside a full line that miss can be 180 MW on one tie, although a different split would end it. So several areas made dear switches, and nobody compared them.

## What was tried, with the units fixed

These took over the same unit commitments, on seeds 101 and 204.

| Design | Result |
|---|---|
| ADMM under stiff, adapting weights | After 30 rounds, 2,000 to 2,400 MW were off target, and four areas were short. It slides along full lines, and a conflict drives the prices to that of a shortfall. Units were not boxed, since the dispatch is already exact. |
| Walls for single periods, in the usual clearing | No agreement in 14 rounds, and up to 38,000 MW off. Nearly every area's ramps bind after noon, and a wall that is cut off from the next period is false. A clearing took up to 6 s. |
| One wall for each run of strained periods | Its conflicts were true: 53 MW where cut-up walls showed 220. But the miss grew from 2,300 to 3,900 MW in eight rounds. |
| Runs cut at the nearest missed period, and bids | Gaps of 0.24% and 0.15%, against 0.45% and 0.25% by the pump. |
| **Runs cut wherever two periods pull the same way, and bids** | The marginal costs come in pairs of opposite sign, which are ramps. This was kept. |

Each part of a longer wall is also a *hint*, which is cheap to pass. A target that is met only at half the premium shows a wall too. Without both, the second round missed 3,300 MW against 2,250.

## Bids

| Trial | Result |
|---|---|
| A first offer of 60 typical prices and six times the spike | The first bids bought far too much, since cut-up walls overstate a conflict. It is now 40 and twice the spike. |
| Clearing up to three choices of bids | At sixty areas, the later choices were at most 12% better than the first. It tripled those clearings, and was removed. |
| Raising the offer where 40% of a conflict is left, not 70%, bidding again sooner, and two rounds of settling | Seed 9005: 16 rounds against 27, and 0.150% against 0.166%. Seed 9002: 11 against 17, and 0.119% against 0.111%. |
| An area that is short mends that at the usual price of a shortfall | Seed 303: 0.06 MW were cheaper left than mended, and the pump took over. The price is now 30 times as high. |

## The clearing

It projects the flows onto about 5,000 walls that may give way, and as many limits and ramps. Its dual is a quadratic in a box, for an interior-point method.
Periods that no wall joins are solved apart, so each noon has a core.

| At sixty areas, on one busy core | Seconds |
|---|---|
| A factor by envelopes, with all that is within 5 MW | 3.0 to 4.9 |
| Taking in only what is passed | As long: each pass costs half as much, but there are eleven |
| A sparse factor by least degree, with what is within a tenth of the largest excess | 0.6 to 1.7 |
| Ending after two passes while the moves are long | About half of that, with objectives up to 3% higher |

## Results

Pairs are the pump without [the new roundings](cancelling-errors.md), and then both changes, from the same pricing. The first rows were used in tuning, and come from successive versions.

| Study | Gap, % | Confirming: rounds | Its wait, s | Fixing: wait, s |
|---|---|---|---|---|
| Solar 303 | 0.162, 0.113 | 11, 21 | 18, 13 | 9, 12 |
| Solar 43017, 60 areas | 0.432, 0.136 | 39, 21 | 44, 18 | 19, 18 |
| Solar 9101, unseen | No agreement in 48 rounds; 0.189 | 48, 19 | 107, 11 | 14, 14 |
| Solar 9102, unseen | 0.147, 0.094 | 8, 31 | 12, 24 | 9, 11 |
| Scarce 9103, unseen | 0.057, 0.063 | 5, 7 | 1.4, 2.5 | 10, 12 |

The pump's figures for sixty areas are from an earlier rehearsal. On seed 9102, conflicts of under 3 MW took seven rounds of bids. The whole lack is now always worth 0.04% of the value traded.

| Unseen seeds, with both changes | Gap, %: median; worst | Whole wait, s: median; worst |
|---|---|---|
| Nine solar and two scarce days, 9101 to 9112 without 9105 | 0.095; 0.193 | 31; 46 |
| Four solar and two scarce days, 9001 to 9007 without 9004, with the first version | 0.153; 0.311 | 38; 57 |

An independent checker accepted all of the first row, whose first three ran before that last change. The worst of the second is the pocket that [a fixed limit of time](cancelling-errors.md#load-pockets) cut short.
On seed 9111 an area was short six times, and the pump finished in four rounds. So it stays as the fallback.

**Ordinary days gain nothing.** On seed 9004 the gap was 0.056% against the pump's 0.050%, and the wait 17 s against 18. A solar day of eight areas with stores, N-1, losses and shared limits closed in nine rounds, at 0.083%.

## Where it is not used

- **Small studies.** On modelled fleets of 5 to 12 units an area, first agreements were 0.5 to 1.1% dearer than the pump's. Its low first premiums let the areas keep what is cheap.
- **Ties with a reactance.** Commit 0bebb5e1 has the walls on market flows, and the clearing under the loop law. On `case7336_epigrids` in ten areas it closed to 0.05 MW in four to six rounds, against two by the pump, and was
  0.002 to 0.05% dearer. On `case2312_goc` in 18 areas it never closed. Each area has dozens of full lines and shows one sum of them a round, so 260 MW of market flows stayed off target, while the clearing grew to 37 s.
  A higher premium made the flows swing, and shorter moves turned every wall into a conflict. So a mismatch of up to 0.25 MW is still tolerated there.
- **Twins, pinned areas and held flows** were not tried. Twins still have their own closing, with walls for single periods.

## What stands in the way

- **Time.** At sixty areas on 32 cores, solar seed 140002 took 89 s with the first version of this: 27 s for pricing and its bounds, 28 s for fixing and 27 s for closing, of which 8 s were the coordinator's.
  A dive waits 3 to 4 s for its slowest area, whose mean is about 1 s. Closing takes a round of bids for each layer of walls that it uncovers.
- **The gap.** Fixing leaves 0.06 to 0.13%, and [hides 100 to 250 MW at noon](cancelling-errors.md). A bid for those costs two to four times the relaxed price, since its area must make up for the unit alone for two days.
  Bids that dive afresh, followed by a few rounds of settling, should be far cheaper. They were not tried.
