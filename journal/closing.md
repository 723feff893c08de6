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

## Fewer rounds

These trials replay one recorded run up to the end of fixing, so a change of gap is a change of cost. They have 14 to 20 areas unless stated. Rounds include those of bids.

### Why it was erratic

- **Bids passed one certificate and left the conflict.** A bid was asked to go along the walls' multipliers, which weigh several periods. So it could give in one what it took in the next. On solar 503, bids that relieved 79 MW on
  paper took a conflict from 41 to 37 MW, and it lasted for five rounds of bids.
- **Room was found one area at a time.** A clearing shares a noon's surplus among the areas that have shown no wall yet. Only those with less room than their share then show one. So a conflict grew for three or four rounds, and again after each purchase.
- **An ordinary day's last misses are a few pockets' own.** Each took a round of bids and two more, although a small unit of that area would do.
- **Everybody was asked in every round,** since a wall's margin of 0.01 MW moved some flow of each area.

The 26 rounds of ordinary seed 140000 on a real cluster did not recur in a rehearsal, which took 7. So which of these made that run long is not known.

### What was kept

| Change | Its gain |
|---|---|
| Bids are asked for the least lack by squares, in each period | On solar 503, alone: 0.148% against 0.157%, in as many rounds. |
| A probe where most areas are walled in | Solar 503's conflict of 77 MW showed whole in round 2, against half of it in round 3. With it and without: 16 and 13 rounds on solar 701, 9 and 12 on 702, and 8 and 11 on 704. |
| An area with at most 12 walls may switch units for 2, 9 and then 27 typical prices | Three ordinary days: 5, 4 and 4 rounds, against 8, 4 and 5. Gaps were up to 0.001 points higher. |
| Targets that move by under 0.02 MW need no call, and such an excess starts no clearing | With the row above, 199 calls on those days against 324. The coordinator took 0.5 s against 1.1. |
| A plan that misses by over 1 MW is not validated or sent | Not timed by itself. |

### What failed

| Trial | Result |
|---|---|
| A first offer of 400 typical prices, or 80 | At 400, solar 503 took 12 rounds against 19, but ended at 0.175% against 0.148%. Forced to cover its share, an area makes a dear switch. |
| Bidding again at once wherever a tenth was left, with a lack that counted on detours of any length | It won on the tuning seeds and at sixty areas (14 rounds against 18). On unseen seed 702 it took 30 rounds against 17, of which 16 were bids for a lack that never covered the conflict. That is commit 13429e1a. |
| Bids in the second round, after a probe | Solar 702: 0.33 to 0.38% against 0.20%. Early walls are often false. They now wait unless conflicts are half of all misses. |
| Free switches in every round of a solar day | No fewer rounds, and up to 40% more processor time. |
| A reward for going beyond the asked room | The bids showed all their room, but dragged the neighbouring periods along: 18 and 14 rounds against 15 and 11. |
| Holding the net export of every area that touches a wall | 9, 12 and 12 rounds against 11, 15 and 11, but up to 0.008 points dearer and with clearings twice as long. |
| Asking for four times each move, to show walls early | 19 to 57 rounds. Every further pull is split into walls, and some of those are false. |
| One round of settling, or none, or ten | One was 0.002 to 0.004 points dearer on ordinary days, and none 0.007. Ten gained 0.003 to 0.006. Two stay. |

### Results

Pairs are the closing before these changes, and after them. The second group was run once, after the last change, and an independent checker accepted its schedules.

| Study | Rounds | Calls | Core-seconds | Gap, % |
|---|---|---|---|---|
| Ordinary 602, 603 and 604 together, tuned on, before the last change to bids | 20, 13 | 324, 199 | 36, 29 | 0.068, 0.069 |
| Solar 701, tuned on | 20, 17 | 277, 235 | 57, 54 | 0.133, 0.135 |
| Solar 702, tuned on | 17, 13 | 207, 160 | 25, 23 | 0.226, 0.195 |
| Solar 704, tuned on | 11, 8 | 176, 118 | 24, 20 | 0.304, 0.304 |
| Solar 705, unseen, with stores, N-1, losses and shared limits | 10, 11 | 135, 139 | 38, 39 | 0.121, 0.121 |
| Solar 707, unseen | 24, 13 | 331, 181 | 72, 54 | 0.136, **0.163** |
| Solar 709, unseen | 13, 13 | 182, 165 | 34, 41 | 0.168, **0.179** |
| Scarce 708, unseen | 4, 4 | 54, 49 | 8, 9 | 0.051, 0.050 |
| Solar 707 again, after changes to pricing and fixing | 22, 17 | 298, 227 | 80, 62 | 0.255, 0.167 |
| Solar 709 again | 22, 12 | 307, 168 | 60, 55 | 0.169, **0.208** |

So the five unseen solar runs took 66 rounds against 91. Their mean gap is the same, 0.17%, and a single one moves by up to 0.09 points with the luck of its bids.
Buying 70% of a lack and not 110%, or a first offer of 15, gave 0.29 to 0.30% on the second run of 707, and 0.16 to 0.18% on 709. The final version was not run at sixty areas.

## What stands in the way

- **Time.** After any large change, the misses among ramps fall only three to five times a round, so a purchase costs about four rounds. A wall over two periods is a guess, since each unit's ramps split a pull in another way.
  True walls would have to come from the area, and would show more of its fleet. A round of bids costs five to eight rounds of dispatch, and half of a solar day's closing.
- **The gap.** Solar 140002 left fixing at 0.088%, and 704 at 0.30%, to which closing added nothing. But on 702 and 707 closing doubled or tripled it. Fixing leaves 10 to 300 MW of surplus at a noon of 14 areas, and about 1,000 MW at sixty.
  Each costs 1,000 to 4,000 to remove, several times the relaxed price, since its area must make up for the unit alone for two days. That margin is cheaper bought in fixing.
- **The pump** cannot go yet. Only its jumps take a target across a small area's hole, and only it serves held flows, relief, the proof that no agreement exists, and loops. Walls were not made to do any of that.
