# The main job, and the target

**The main job** is one deadline-bound run, from submission to a version committed in every area.

**The number** is the wait of the slowest 1% of such runs; with fewer than 300 runs, the misses, the
median and the worst. A run is a miss if it is refused though a schedule exists, takes over 810 s of
its 900, or costs over 0.1% more than the best known central schedule (0.5% with areas under 100
units). One broken promise voids the measurement.

**The target** is 12 areas of 300-800 units, 48 periods and 30 ties, a run every 15 minutes, with 40
what-if runs beside it, on 1,000 nodes, with one area twenty times slower than the rest and a
minority of any group down.

## Why this number

| Candidate | Why not |
|---|---|
| Mean or median wait | A control room plans for its worst quarter-hour. One refused run in a hundred is one a day. |
| Rounds | They say nothing of a 40 s solver, a failover or a dive, which is where the time goes. |
| Wait alone | Any schedule can be had at once by forcing agreement. So cost and refusal are misses too. |

## How it is measured

`bench/main_job.py` times it on a fresh replicated cluster with TLS, and has the validator check the
answer. `bench/rehearsal.py` runs the same mathematics and solvers on a simulated clock. Every choice
of method in this journal was made on rehearsals, because a straggler costs no waiting there and a
busy machine hardly changes the outcome. Figures about the product come from the cluster, on studies
that no choice was made on: see [docs/performance.md](../docs/performance.md).

## Wrong guesses

- We expected the full size to be the hard case. It is the easy one: with hundreds of units in an
  area, rounding costs almost nothing. Areas of 20 to 30 units take more rounds and end further from
  the optimum, and nearly all of the work in [integers.md](integers.md) was for them.
- We expected studies of the promised sizes to find the bugs. Several were found only by 160 toys of 2 to 12
  units with ties of a few MW, where every absolute tolerance and every "typical" price is wrong.
