# One interior-point method, with bold steps

## The problem

`case13659_pegase` with N-1 took 124 s on 32 cores, of which 78 were the processor time of one or two areas. Most of that was dispatching a fixed commitment, by
[Newton's method](meshed-dispatch.md). When 70 steps failed, a second interior-point method began afresh, so a call took 0.1 to 0.6 s. A [hydro area](hydro-areas.md) had
its own interior method, which took 15 to 90 steps of 20 ms.

Times are processor seconds for one area's recorded calls, on a Zen 5 core of a busy machine, where equal runs differed by up to 30%. Steps are counted, and repeat. Tuning used
53 programmes from that grid and `case20758_epigrids`, and 44 from hydro areas on ordinary, solar and scarce days.

## Each change by itself

| Change | Gain |
|---|---|
| Sum the variables of a node before forming the dense rows' products, in tiles. Begin each row of the band at its first entry. | A step for a mesh took 4 ms in place of 11. |
| Give meshes the hydro areas' method. Join the two segments of one slope round a square's target, and keep a far limit's product near the others. | 27 to 41 steps became 11 on average. A variable had stuck at a kink that was none. Newton's method then won nowhere, and is gone. |
| **Bold steps.** Go 1.5 times as far as the first limit, plus 0.35, and hold each segment back at 80% of its own way. | Hydro: 41 steps became 21 on average, and 57 and 90 became 22 and 31. Meshes: 11 became 9. |
| No bold steps once the products are under 5e-7 | 19.1 steps became 18.0. What is held back leaves the rows a little short. |
| The segments' loops on explicit vectors | About 2 ms a step in place of 4.4 |
| Stop when no wrong dual could cost anything, and not when none is wrong | Two appraisals took 30 and 19 steps in place of 46 and 41. |
| A segment follows its price by at most 1e8 MW, and a row gives way by 1e-9 | With pins missed at 20,000 typical prices, one programme had taken 217 steps and one had failed. They take 32 and 56. Either change alone cured neither. |
| A pivot's noise is 1e-13 of its diagonal, not 1e-15 | One confirming call's factorisation had broken down, and the simplex took 2 s over it. None of 917 further programmes fails. |
| Pins go to this method too, and not to the simplex | Two confirming calls took 1.2 s in place of 3.2 in one area, and as long as before in another. |
| Screen losses by one product with a table of fourth powers | 2.4 s in place of 6.0, in a run of the largest area |
| A pocket's search has no presolve and no first heuristic, and ends at a tenth of the least stake | Three searches that ran to their limit of 5 s took 0.3, 1.0 and 1.8 s. One had found no plan at all, and one had ended too far from its bound to be used. |
| First-order method: the metric in single precision, no search among one segment, rows padded to whole vectors, and each line's largest factor kept | The shared variables' step took half the time, and pricing a seventh less. |

## Together

| Recorded calls, on one core | Before | After |
|---|---|---|
| The largest area of `case13659_pegase` with N-1, which was tuned on | 61 s | 30 s, without the later changes |
| That study rehearsed: processor time, and the sum of each round's slowest call | 253 and 79 s | 183 and 53 s; later 199 and 57 on a busier machine |
| Two hydro areas of seed 909, unseen, cold and in an update: steps | 416, 473 | 247, 270 |
| Their processor time, side by side | 17.5, 15.3 s | 11.5, 12.2 s |

No worker took more than 0.9 GB.

## What failed

- **A step length for each block of periods,** in Newton's method. We counted first: 900 ramps bind in the largest area, some in nearly every period, so there are no blocks.
- **This method for ordinary areas.** Their confirming calls took two to four times as long as with the simplex, which starts from a basis.
- **Mending the duals after a bold step.** Raising the low one by up to its own size saved a tenth of the steps, ten times that doubled them, and more never converged. Lowering the high one gained nothing.
- **Forming a group of a store's variables on vectors** was 1.5 to 2 times slower than entry by entry.
- **Watching more or fewer ramps and outputs** changed nothing. Three second passes in four are for a line.
- **Offering units only schedules that gain a thousandth of the sum.** It dropped 60% of the offers and 1.4% of their gain, but saved no time on eight ordinary and solar areas: the passes rose.

## Against HiGHS

Recorded calls of public areas with 224 to 726 buses were solved again by the plain model, which took up to two minutes each. Areas of 1,476 buses and more gave no answer in the minutes that they had.

| Call | Outcome |
|---|---|
| Four first-order bounds | All below the linear optimum, by 0.003 to 0.04% |
| A first-order pricing call | 0.011% above it |
| Four dispatches under squares, and one under pins | Within 3e-10 of it |

Dispatches that were short cannot be compared, since the two models count a shortfall differently.

## The roofline, and what stands in the way

A mesh's step is 50 MFlop to factorise and 40 to form, which is 0.8 ms at this core's 110 GFlop/s, and it streams a factor of 4 MB and panels of 5 MB. It takes 4 to 7 ms, and a call 8 to 20 of them.
A hydro area's is 0.2 GFlop, or 1.8 ms, and seven passes over 14 MB, or 2.5 ms. It takes 17 to 27 ms, of which 45% is scattered access in forming and eliminating.

- **Public grids now wait for first-order dives and first calls.** A dive makes 20 to 60 solves in turn, of 0.1 s each. A small area behind a full line reaches its limit of iterations in every one.
  The first call takes 3 to 4 s, and 0.9 of that builds the units' rows in Python.
- **An ordinary area's profile is still [flat](ordinary-day.md).** The units' dynamic programme is a quarter, the sweeps 15%, packing and adding arcs 11%, and the simplex 10 to 40%. Its calls have not become shorter.
