# Stopping a search by counted rounds

## The problem

A search for a cheaper agreement ended after two minutes. Small areas' bounds never close, so they used all of that. A busy machine did too little in it: one study
was published 17% too dear on five shared cores, and was right on nine. Beside a slow area any price over ten typical ones lifted the limit, and a good
schedule was searched for up to 720 s. [The earlier rule](when-to-stop.md) has the reasons for what stays: gross gaps, and doubtful agreements.

Unless it says otherwise, each figure is one rehearsal without side attempts, which is what one worker an area gives. Gaps are shares of the value traded.

## The rule

The patience is 20 × (w^1.5 − 1) rounds without a gain, for a gap of w good-enough ones. The numbers were set by reading ten traces, and were not fitted. [It was later halved](the-slowest-runs.md).

| Unit of work | Why it was or was not taken |
|---|---|
| Attempts that have begun, as before | Side attempts without a worker count, although they never run. |
| Attempts that have ended | One takes from 2 rounds to 80, and the first to end are the hopeless ones. |
| Processor time | The run would depend on the machine again. |
| **Rounds of all branches** | A slow call counts for 20, and a round of scouting for 8. It is tested only when the main branch's attempt ends, so that spare workers do not cut every attempt short. |

## What each change gained

| Change | Study | Before | After |
|---|---|---|---|
| Counted rounds | RTS-GMLC, 6 July, with reactances | 868 rounds, 89 core-seconds | 484 rounds, 42 core-seconds, the same cost |
| A spike counts only over a gap of 1.5%, and the slow areas' own part of the gap is excused | Six studies beside one slow area, seeds 10000 to 10005 | Not run; others took 83 to over 687 s | 93 to 259 s |
| An engine's best plan at the prices alone stands for its bound | One engine at 40 s | 290 s, updates 240 to 428 s | 156 s and 106 to 110 s, in the prototype |
| Moves come before scouting unless the gap is gross | RTS-GMLC, 27 January, without reactances | Scouting took 109 s and gained nothing, where a move beside it gained 0.7% in 2 s | Not run again |
| A call to k slow solvers counts for 20√k rounds | Twelve engines with twins, seed 10004 | 182 s | 103 s, in a later build whose closing took 40 s longer, and 0.02% cheaper |
| The main branch moves before it consults an area with a band | Solar 20102 | 406 s | 389 s |

## Twelve engines with twins

They took 648 s on scarce and solar days. There were two causes.

1. **The search.** Seed 10004 agreed at 62 s with a gap of 1.6%. Noon's prices made that doubtful, so the time limit was lifted, and scouting called every engine
   for 40 s a round until 24 attempts had failed. No such attempt gained anything in any trace.
2. **Closing.** Walls that contradicted each other by a few MW called an engine in full, although the mismatch was still falling. Its new plan brought new walls. On a real cluster,
   seed 20402 had made six full calls and had no agreement after 300 s. It now redispatches until the mismatch stalls, and that seed's rehearsal ends at 112 s.
   Four other seeds went from 90, 132, 94 and 91 s to 94, 144, 106 and 54 s.

Seed 10004 is still 0.2% dearer than with quick areas, since each engine rounds alone. Settling again in the engines' bands gained 0.014% for 12 s, and was not kept.

## What stands in the way

- **RTS-GMLC takes 45 s on a real cluster on two cores,** against a target of 15 s. Its first agreement comes after about 7 s, and 182 rounds of fixing take most of the rest. With two fifths of the
  patience, three small studies with loops cost the same, but RTS-GMLC used nearly as much work, since one attempt takes dozens of rounds.
- **The same run on unchanged data takes 5.7 s, and does not search.** The old plans are checked after 1.4 s. The rest is the joint dispatch, which gives the prices.
- **The rule knows the value traded, and not the cost.** Scarce 20510 stopped at a gap of 0.86%, which was 0.22% of its cost over another run's.
- **The new kinds `small-rivals`, `small-large-units` and `five-minutes` were not run to their ends.** The first attempt on `five-minutes` was still fixing after 93 core-seconds, so its time
  is the solvers', and no rule for stopping mends it.
