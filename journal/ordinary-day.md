# The solver's time on an ordinary day

## The problem

At sixty areas the solvers used 468 core-seconds on an ordinary day. The aim was 350 for the whole service.

Times are processor seconds for the recorded calls of four areas, of 546 units on average, with 100 buses and 192 periods (seed 1). The core was a Zen 5 on a
shared machine. Old and new code ran side by side, since equal runs differed by up to 20% from one minute to the next.

## Where the time goes

| Part | Before | After | What limits it |
|---|---|---|---|
| The descent's sweeps, with packing | 24% | 18% | 64 ns for each visit of a fork, in short loops whose branches are hard to predict |
| The simplex, in dispatches and clearings | 17% | 18% | Serial pivots, and a third of it for factorising again |
| The units' dynamic programme | 14% | 15% | Its bound runs on vectors already |
| Watching lines | 8% | 6% | A sparse solve and a screening in each pass |
| Arcs and mixtures | 7% | 7% | Tables of all units and periods |
| Reading and building | 5% | 5% | Python objects, once a run |
| Validation and plans | 4% | 4% | |

The rest is NumPy on curves and tables, with no line above 1%. The shares after the change are worked out from the gains below.

## Each change by itself

| Change | Gain |
|---|---|
| Pack the cells that have several arcs, number their states, and give each row the range in which its dual is linear | Those sweeps took 2.4 s, not 3.5, in the same 530 passes |
| Add and drop the rows of watched lines in place | About 2% here. In a congested hydro area, a pass's other work fell from 31 to 23 ms. |
| Together | 14.5 s became 13.4 |

## What failed, and what was not done

- We had expected packing to halve the sweeps. The visits themselves did speed up by a little more than that, but packing and unpacking take 0.8 ms a pass, and the ties' curves as much.
- Eight or nine sweeps a pass, in place of six, saved 4 to 8% of the passes and no time. Nor did rarer surveys of all units, or another least gain for an offer.
  A least gain ten times higher for a move took 14% more passes.
- A dense table of shift factors, in place of the sparse solve, took the line flows from 0.37 s to 0.17. That is 1.4% of the whole, for a special case, and was dropped.
- Validating only the plan that is published would save 2%. But an area cannot know which of its two or three plans that will be, so it would take another round of calls.

## The roofline

A pass reads about 10 MB, which one core could do in under 1 ms, and takes about 15 ms. But no part is bound by memory or by arithmetic: all are short
loops with unpredictable branches. If each of the three largest parts were halved again, an area would gain a quarter. The aim needs fewer calls, and a cheaper service for each.
