# Curves that are fitted to secants

**The problem.** After the schedule was agreed, the [joint dispatch](joint-prices.md) took 90 to 160 rounds on large meshed grids, or a fifth to two fifths of the wait.
On harder days it took 260 to 520. Extrapolation, Anderson acceleration and other weights had [all failed](meshed-ending.md#the-joint-dispatch). Only ridges had helped.

All figures are single rehearsals on four shared cores, resumed from one saved agreement for each study, so the variants solve the same programme.
*Many ties* is `case20758_epigrids` in 24 areas over 12 hours of February. It was tuned on, with `case7336_epigrids`, `case2312_goc` and `case793_goc`.

## What was slow

With its units fixed, an area can move its market flows in only as many directions as it has marginal units, and most areas have none. In many ties a period had about seven full lines and eight such directions in all.
The clearing took every one of 1,042 market flows to be movable at a finite cost, so the loop law's price rose only by a weight times a miss in each round. Ridges had mended the same fault for the ties alone.

An area may not send its binding rows. But the changes between its answers span the directions in which it is flat, and those between its multipliers the ones in which it is vertical.

## The options

A prototype in Python had a dense clearing and the real areas. Each cell has the median period's worst miss in MW, and then in per cent of a multiplier, at round 30 of many ties.

| The clearing's curves | Miss |
|---|---|
| Along ridges, as before | 1.0, 2.0 |
| Also flat along the moves of the market flows, by Gram-Schmidt or by their principal axes | 0.6 to 0.8, 0.8 to 0.9 |
| The same, thirty times as stiff elsewhere | 0.28, 0.24 |
| The same, with stiffer ridges too | Diverged |
| The weights W that solve W·A·W = B, for the covariances A of the moves and B of the multipliers' changes | 0.39, 0.57 |
| The same, with the latest quote as one more change | 0.47, 0.42 |
| The same rule, starting from the ridges | 0.047, 0.088 |
| **That, three times as stiff in net export and ten times in market flows** | 0.031, 0.047 |
| From the ridges, with a third of the noise and twelve secants in place of eight | 0.021, 0.010 |
| From the ridges, with windows of five rounds; with the areas' weights fixed | 0.37, 0.11; 0.17, 0.06 |

W is the geometric mean of B and the inverse of A. It is exact where the changes fit one matrix, and positive definite whatever they are, so a kink does no lasting harm. The structured variants could
only soften a curve, and had no way to learn that they had been too bold. The areas are still sent their diagonal weights, so no message and no solver changed.

- **A wrong guess:** that the fit would need hundreds of further rows in the clearing. Leaving out the directions within a factor of two of the old curve leaves 30 to 50 a period, and costs no rounds.
  A flat direction is a row with a negative pivot. A round of 521 ties and 48 periods costs the coordinator about 0.5 processor seconds, of which the fit is 0.06.
- **The fit must end.** In `case2312_goc` it kept 15 to 20% of the prices wavering from round 60 to 100, and plain ADMM then settled them in ten rounds. It ends after 80 rounds, or 30 in a small grid.
- **A period without an exact dispatch** reached 11,000 typical prices by round 100, and shook its neighbours through the ramps. Its curves are no longer fitted once it is seen to run away, and it counts as short.
  That now takes 50 typical prices and a miss of 0.1 MW. With the old limit of ten, one period that settled at 20 was taken for such, and one that missed by 0.02 MW lost all its prices.

## When a price is known

The rule asked for 20 steady rounds. These are the prices that had kept within 1% for so many rounds, and were still over 5% from where they ended, summed over every tenth round from the twentieth.

| Steady for | `case7336_epigrids` | `case2312_goc` | `case793_goc` |
|---|---|---|---|
| 5 rounds | 10 | 5 | 27 |
| **10 rounds** | 0 | 0 | 0 |
| 20 rounds | 0 | 0 | 0 |

So among many ties it is now two spans of five rounds, while the curves are fitted. The test that a period is at rest is as it was. The rounds end at once when 99% of the prices are known.

## Results

| Study | Ties, periods | Rounds before | After | Unknown before, % | After |
|---|---|---|---|---|---|
| `case20758_epigrids`, July | 521, 48 | 140 | 35 | 2.4 | 0.5 |
| `case13659_pegase` | 148, 48 | 50 | 25 | 2.3 | 0.4 |
| `case7336_epigrids` | 221, 24 | 70 | 35 | 2.2 | 0.7 |
| `case793_goc` | 49, 24 | 260 | 55 | 0.3 | 0 |
| `case2312_goc` | 122, 12 | 520 | 120 | 1.0 | **2.5** |
| Many ties, where one period has no exact dispatch | 521, 12 | 400 | 40 | 10 | **50** |

The first two were not tuned on. In the first, the areas' time fell from 201 processor seconds to 60, and in the second from 97 to 49. Both figures include building the models.
The last row's unknown prices are [those beside that period](bugs/w3080-prices-beside-a-runaway.md), which should not have been published before either.

The central check passed every price of `case793_goc` and `case2312_goc`, and the 2,080 of 74 small drawn runs, of which none was unknown. It does not end on the larger grids (B1410).
There the prices that both methods published differ by at most 3.4%. The small grids' rounds are sensitive: other settings of the fit took 55 to 120 and 90 to 240.

## Firming

Firming solves nearly the same programme under growing weights, so large networks now take fitted curves in its first 24 rounds. Each pair starts from one saved descent.

| Study | Rounds before | After | Sum of the residuals before | After |
|---|---|---|---|---|
| Many ties | 28 | 16 | 18,231 | 17,548 |
| `case7336_epigrids` | 26 | 14 | 20,420 | 19,890 |
| `case13659_pegase` | 21 | 19 | 66,050 | 61,850 |
| `case793_goc` | 41 | 25 | 104,800 | 100,800 |
| `case2312_goc` | 77 | 77 | 117,128 | **122,862** |

The last came within 0.2 MW at round 31, where it had been 5 MW off, but both runs then stalled and searched for units. It ended 0.35% dearer. A growth of 1.2 in place of 1.5 was 2% better in the residuals, and took as many rounds as before.

## What stands in the way

- A round waits for the largest area's interior-point method, which takes 7 to 10 steps however little has changed: 0.13 to 0.2 s in `case13659_pegase`, against 0.03 s for the typical area.
- The fit knows each period by itself, so it takes a ramp's pull from the next for noise. The last periods to settle are those beside a high price.
- The areas' own weights are diagonal. With the fitted ones on both sides this would be plain ADMM again, with its proof of convergence, but each solver would need further dense rows.
- Pricing and the descent's rounds were not tried with it.
