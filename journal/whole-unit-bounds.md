# Wide gaps among large areas

## The problem

At the brief's size, a solar and a scarce study with networks ended their first attempt with gaps of 0.108 and 0.158%. They then searched for
minutes, at several times the cost of that attempt. Eight rounds of polishing gained nothing there, and a second settling a hundredth of the gap.

One area had 51 and 87% of the gap. Its residual arose within one rung.

## A wrong guess

We dived in that area at prices alone, with no neighbour to blame, and got 81 and 94% of its residual again. So we took the gap for the
relaxation's own, and built a branch and bound to prove that. It stalled at 17 and 30%, under five rules for branching and up to 24 branchings.

Four of five random dives then *reached* those 17 and 30%. The bound was right, and the plan was poor. Both times the first branch had two
sides of similar cost (16 against 17%, and 21 against 30%), and the cheaper one forced a dear start later.

## What was built

- **Backtracking.** A rung that costs a large area over 0.15% is searched again from the start, for about 30 solves.
- **Bounds for whole units.** If the gap is still over 0.3% of the value traded, the areas with more than their share branch up to three
  times at prices alone. What they prove comes off the published gap. The residuals stay as they are, so agreements remain comparable.

| Study (`--networks all`) | Cost before | With backtracking | Gap before | With both |
|---|---|---|---|---|
| pglib, solar, seed 504 | 389,522,203 | 389,311,444 | 0.108% | 0.053% (no bound was asked for) |
| ferc, scarce, seed 506 | 1,134,857,390 | 1,133,940,407 | 0.158% | 0.029%, and 0.077% by the saving alone |

These are the studies that showed the problem, once each, and the dispatch of large areas also changed between the columns.

Branching by the cost of rounding proved 64 and 62% of two other residuals in three branchings. By the unit's size it proved 0 and 14%.
Each branch is a problem of its own, solved cold, so any solver can do it: 0.4 to 1.5 s an area at 48 periods. A warm version inside the column
solver took 0.1 to 0.6 s, and proved 30% where the cold one proves 9%. It was dropped when large areas left that solver.
