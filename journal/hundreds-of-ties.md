# Hundreds of ties with reactances

A public grid of 20,758 buses in 24 areas has 521 ties. A round cost the coordinator 5.4 processor seconds, pricing ran to its limit of 160 rounds, and the joint
dispatch took hundreds more. All figures are single rehearsals on four cores of a shared AMD EPYC.

Most trials used every sixth or every sixteenth hour of a study, with ramps and minimum times scaled to match. Those take about as many rounds as the whole. We tuned on `case20758_epigrids`,
`case9241_pegase`, `case7336_epigrids`, `case793_goc` and `case2312_goc`.

## The clearing

The loop law had a dense row for each loop, over 1,563 flows and market flows. Its Schur complement was formed from dot products of such rows, and again whenever a tie met a limit.

| Change | What it saves in a period, by arithmetic |
|---|---|
| Each tie makes a loop with the first between the same two areas, and the rows are stored in blocks | Forming the complement takes 6 million multiplications in place of 230 million. |
| The areas' net exports are further rows, so the complement stays sparse, and only its envelope is factored | Factoring takes about 9 million in place of 26. |
| A tie that meets a limit is one more row beside that factor | 0.25 million in place of both of the above. |

The three were built together. Replaying the same first 14 clearings took 76 s before and 5.8 s after. Over a whole run of 244 rounds the mean was 0.31 s a round, of which
0.13 was factoring, 0.07 forming, and 0.02 the ties at their limits. The first two rounds take 5 s together, since far more ties meet their limits then.

**The roofline.** The weights change in every round and differ by period, so each period needs its own factor: 15 million multiplications, or 0.7 billion a round. Go's compiler and gonum use at most
two numbers at a time, which gives about 7 billion a second, or 0.1 s. We are within a factor of three. Vector instructions of full width would allow 0.02 s, but need assembly of our own.

| Not kept | Why |
|---|---|
| A local search for the order of the loops | The short loops' work fell from 4.1 to 3.1 million, a fifteenth of the whole, for 50 lines. |
| One factor as a preconditioner for all periods | Not built. Weights differ ten-thousandfold between periods. |
| Updating the factor when a tie is held | Not built. Each row of the update waits for the last, and a downdate can lose its accuracy. |

A held tie's row loses accuracy where market flows are nearly vertical. The period then goes back to taking held ties out of the factor, as small laws always do.

## Pricing

The weight on an area's ties followed its secants. Those are flat until a line is full, so it fell to a thirtieth of that on net export. An area then passed round a full line for next to nothing, and the
line's price rose only as fast as single rows were made firmer, one after another.

Each cell has how far the bound at that round is below the best one seen, in per cent of the cost, and then the mismatch, in per cent of the value traded. The study is `case20758_epigrids` in three periods.

| Variant | Round 20 or 24 | Round 30 or 32 |
|---|---|---|
| Before | 0.11, 8.5 | 4.9, 6.1 |
| Ties at least as stiff as net export | 2.5, 4.0 | 0.42, 1.7 |
| Ten times as stiff | 7.0, 1.9 | 0.57, 0.46 |
| A hundred times | 1.8, 1.0 | 2.2, 0.19 |
| A weight for each row that follows its own secant, the best of eight rules | 3.1, 6.0 | 0.93, 2.4 |
| Stiff ties that follow no secant | 4.3, 2.3 | |
| The same, and flat in the clearing but for a diagonal that covers the ridges | 0.04, 0.87 | |
| **The same, and flat but for the ridges themselves** | 0.00, 0.77 | |

Stiff ties bring the flows together, but their prices are then noisy, and a bound suffers from the least error in those. The cure is to give the two sides different weights. The area's are stiff,
so it prices a full line at once. The clearing's are flat wherever the area's quotes show it to be indifferent. The diagonal version needs no change to the clearing, but at round 16 its bound was 0.72% low against 0.07%.

This is no longer plain ADMM, and we have no proof that it converges. A direction that is wrongly taken for flat makes the quotes swing along it, which turns it into a ridge. The stopping test is unchanged, and the later stages use plain ADMM.

| Study | Rounds of pricing before | After | Cost of the first agreement |
|---|---|---|---|
| `case20758_epigrids`, 8 periods | 160 | 32 | Not compared: the earlier run was stopped. Its gap was 22,200, and is 26,300. |
| `case9241_pegase`, 8 periods | 120 | 32 | 0.003% dearer |
| `case7336_epigrids`, 8 periods | 48 | 20 | 0.01% dearer |
| `case793_goc`, 24 periods | 94 | 32 | 0.5% cheaper |
| `case2312_goc`, 8 periods | 77 | 38 | The earlier run had none within 100 processor seconds. |
| `case20758_epigrids`, all 48 periods | Not run | 61 | |
| `case13659_pegase` with N-1, 4 periods | Not run | 44 | |

The last row's mismatch met its tolerance after about 30 rounds. It then waited for single rows that were still stuck, in one period or another.

### What failed

- **Stopping as soon as the old test passed,** which was after 5 to 7 rounds. A line was still 8 MW over, and the units were fixed without its price. Two of four studies then did not confirm in minutes. Hence the tighter tolerance on the mismatch.
- **Secants along the market flows.** A dispatch can hardly move most combinations of them, so the secant is steep, and the weight ran to its ceiling. Even as a brake on a fixed weight, secants doubled the mismatch at round 24.
- **A full matrix on market flows,** from the covariance of the units' factors. With that known exactly, the mismatch at round 30 fell from 1.2 to 0.6% in one grid, and not at all in another. It would need a new disclosure.
- **Stiff weights from the first round.** The mismatch at round 8 was 11% against 4.3%.
- **Ridges while fixing and settling.** They gave no cheaper schedule, and settling took 10 and 30 rounds against 3 and 12.
- **Softer weights for fixing,** of two times pricing's in place of five. Five studies were cheaper and two dearer, mostly by under 0.03%, but one did not confirm.

Weights from the outside equivalent were not tried, since ridges need no consent. Nor was acceleration, which had [failed in the joint dispatch](joint-prices.md). Grids without reactances are unchanged.

## The joint dispatch

| Variant | Prices over 1% off at round 20, 30 and 40: `case7336_epigrids` | `case9241_pegase` |
|---|---|---|
| Before | 30, 21, 15% | 29, 20, 18% |
| Windows of 10 rounds in place of 20 | 16, 10, 0% | 19, 17, 8% |
| Pricing's weights at the start | 14, 1, 0% | 10, 3, 3% |
| Both, and ridges | 0, 0, 0% | 3, 1, 1% |

Ridges throughout kept periods from settling, once the weights had become soft, so they end after 30 rounds. The prices were then right long before the rule called them known, for two reasons.

- Output slid between two units whose costs differ by 0.01, by a MW a round. That broke the limit of 0.3 MW, although the multipliers were within 0.005. Among many ties the limit is now 3 MW.
- In one period of `case20758_epigrids` a multiplier rose by 2% a round, to beyond 1,800, as it does where the schedule has used the law's tolerance. The rounds no longer wait for such a period, which has no prices.

| Study, 8 periods | Rounds before | After | Unknown prices before | After | Worst price, against a longer run |
|---|---|---|---|---|---|
| `case7336_epigrids` | 140 | 70 | 0 | 0.2% | Under 0.1% |
| `case9241_pegase` | 240 | 100 | 12.6% | 1.3% | 0.9% |
| `case20758_epigrids` | Over 480 | 140 | | Three periods' | 0.3% |

That last run withheld the two periods beside the one that ran away, as is no longer done. The whole of `case20758_epigrids` took 120 rounds. `case793_goc` still takes over 330, and `case588_sdet` 700 where it took 880.

The rule for a known price is looser than it was, so we checked it against a central dispatch with 1 MW more and less, on studies that it was not tuned on.

| Studies | Prices | Unknown | Over 5% off |
|---|---|---|---|
| Twelve imports of eleven other public grids, with 500 to 5,658 buses, 19 to 167 ties and 4 to 24 periods. One has N-1. | 10,276 | 26 | 0 |
| 72 runs of small drawn studies | 1,696 | 0 | 0 |

A thirteenth import, of `case2736sp_k`, found no agreement in two minutes, for lack of reserve in its first period. The check did not finish on the tuning grids of over 7,000 buses in that time.

On a cluster with 32 cores, the whole of `case20758_epigrids` took 124 s against a target of 90: 17 s in 63 rounds of pricing, 59 s to fix, settle and confirm, and 41 s in 200 rounds of the joint dispatch.
The coordinator took 85 ms of each of those, on eight cores. It may now use 24, which has not been timed. The weights stay the same within a window, so its factors could be kept, which was not built.

An update prices in 6 to 11 rounds, but its joint dispatch takes as many as a cold run's, since no version stores those multipliers and weights.

## Tiny studies

Branch and price stalled beside areas whose ties end at several buses. Their plans differ in a hundred numbers, and after 300 rounds no node's bound had risen, while the simplex took ever longer.
Shrinking the trust region after a poor step gained nothing. A short list of candidates in the simplex showed no gain on a busy machine, and failed a test of its duals.

So such a search now gives way to the ordinary attempts once its gap has not fallen by a tenth in 150 rounds. These are seeds of `tests.differential.meshed`, with the processor seconds of areas and coordinator together.

| Seed | Above the central optimum | Seconds | With no such limit |
|---|---|---|---|
| 1001 | 0.14% | 61 | A gap of 18% when stopped after 30 s |
| 1005 | 0.23% | 13 | Not run |
| 1006 | 3.4% (W1180) | 36 | No better when stopped after 70 s |
| 2009 | 0.60% | 41 | No better when stopped after 100 s |
| 2022 | 0.54% | 24 | 0.11% in 16 s |

So the limit can cost something. Twice the patience did not help seed 2022. Nor did a patience that grows as the master programme shrinks: with other rounding in the areas, that seed was then still in the simplex after two minutes.
Each programme is solved from nothing, in about 400 pivots over all the columns. A warm start is the next thing to try.
