# Rounding by prices, and switching single units

Figures are from replayed calls and single rehearsals of a solar day (seed 41002, 192 quarter-hours, 100 buses an area). Money is in
thousands. A wait is estimated from the calls' processor times, for 60 areas on 32 cores.

## The problem

That day spent 100 s in confirming, in calls of up to 10 s. Traces of the slowest and dearest calls showed three causes.

- Rounding to the nearest knew no costs. It kept one unit off a period too long, and the colder start cost 25 of the class's 40.
- The only second try was to round everything up, which cannot cure a surplus.
- A dive ends on its smallest units, which nothing makes up for. So each search for a miss left new ones in its window, at 0.2 to 1 s a solve.

## Rounding

The dynamic programme now values each lawful rounding at the solution's prices. Each rounding that is tried adds a cut in every period, from the change in
those prices, and the next try reverses the stretches that the cuts blame. That covers lines, reserve and surplus alike.

| Change in the objectives of 18 areas | Rung of 600 MW | Of 150 MW | The rest |
|---|---|---|---|
| Prices alone | -31 | -44 | +15 |
| Prices, and three tries with cuts | -58 | -43 | -6 |

The time fell by a tenth. On the scarce day it gained nothing, and one area lost about 200 in each of two rungs.

A load pocket may need a fifth of a block unit, so that every rounding is dear. One dive spent 8 s on that, and gained 2% of its loss. A rough dive now
ends at its limit of work, and does not backtrack.

## Switching

To close a miss, a large area now lists a few hundred switches of single units near the missed periods, and chooses among them by cuts of the same kind.
Each step is one dispatch. It goes on from a step that was worse, since a stop may need a start elsewhere.
[An earlier trial](dispatch.md#a-surplus-that-no-margin-reaches) failed because it ranked units by their gain at degenerate prices. A cut limits that gain to what the miss costs.

| Confirming | Dives | Switches |
|---|---|---|
| 18 areas: wait, core-seconds and gap | 16.1 s; 51; 0.087% | 3.3 s; 14; 0.082% |
| 60 areas, with somewhat different rungs | 52 s; 435; 0.198% | 17 s; 125; 0.146% |

Repairing held plans by switches took a third of the time, but two of three small updates then had to negotiate afresh. So those still dive.
A dive remains for a shortfall that switches leave, and once in twelve rounds after the first 23.

Using switches to polish a plan against its relaxation (925ecd91) halved one area's residual. But it took 4 s of the run, and the gap was
0.121% against 0.116%, so it was removed.
