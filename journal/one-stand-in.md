# One stand-in, and fewer heuristics

## The problem

`internal/method` had grown to 10,556 lines and about 193 settings. Slow areas and engines had separate stopping tests. Three mechanisms (refuting the prices,
relief and sparing) each answered the same fault: the stopping test values a mismatch at the present prices, and not at what it costs to close.

## What changed

- An area is described by its call time and by whether it can be relaxed. One stopping test, `plansAreNear`, serves every area that has a stand-in.
- One rule of relief replaces the three mechanisms. Once confirming has shown what a mismatch cost, the slow areas are offered half of that to close it.
  This is part of the first attempt, so it can outlast `--improve-for`.
- Engines' weights grow in a period whose lack lasts, and open higher where the first prices are high.
- A certificate runs beside any stage, which replaces the stages for feasibility and for outbidding.
- A slow area confirms the old flows while the others do. Those flows then stay unless the good-enough gap could be saved, since a move takes another slow call.

The package now has about 9,400 lines and 141 settings. Twins and the work on hard days added about 800 lines meanwhile. Of the 2,000 that went, about 320 are only form: fewer
file headers, and one table of settings. The aim of 6,500 lines and 105 settings was missed by far. Most of what remains is a documented feature, or was measured to pay.

## Measurements

These are rehearsals on tuning seeds, in which a call takes just its floor. The samples are small, and the rows were measured at different steps of the work.

| Median wait | Runs | Before | After |
|---|---|---|---|
| Twelve engines at 40 s, ordinary days | about 5 | 460 s, at worst 600 | 440 s, at worst 440 |
| The same, scarce days | 5 | 768 s; two did not publish | 640 s, at worst 840 |
| One area at 40 s, cold | 11 | 137 s | 94 s to the first agreement, and about 120 s with improving |
| The same, intraday | 11 | 56 s, at worst 254 | 44 s, at worst 70, without improving |
| Tiny studies with three scarce hours (mean) | 70 | 445 s; 2 refused, 1 over 0.5% too dear | 369 s; none refused, 5 too dear |

The intraday schedules are dearer for it: up to 0.11% over the best known, where they had been within 0.05%.

## Removed

| Heuristic | Without it |
|---|---|
| Cuts, firming and resumed settling on networks | No change on RTS-GMLC, `case793_goc`, `case2000_goc` and six small networks |
| Projecting the bound's prices off unlimited transits | No change on six studies with open borders, and 58 tiny ones |
| The feasibility stage | As many shortages proved as before: 57 and 54 in two sets of 60 |
| A second settling in the first attempt | +0.003% on 24 small studies |
| Sharing a mismatch by counted misses | Replaced by walls. With no sharing, four engines on five scarce days were 0.2 to 2.2% too dear, and with walls 0 to 1.4%. |
| Damping swings; a slow area's new plan in a move; going back to waiting for a slow area in every round | Not measured apart. Plans that swing become rounds of ADMM instead. |

## Tried and kept

| Heuristic | Without it |
|---|---|
| Transits through a slow area | Scarce days take 194 s for 141, and are up to 6.5% too dear |
| Taking a rung again in turn | Rival stations are 13% too dear, or unfinished |
| Polishing | +0.11% on 24 small studies with four moves, and over 0.9% on two |
| Another plan while a slow area's gap is wide | Up to 0.23% dearer on scarce and solar days |
| The neighbours' slopes in a slow area's terms; softer first terms | One seed takes 382 s; one takes 360 s |
| Special terms for a slow network | 2.5% too dear |
| Secants | About a tenth longer on scarce days. RTS-GMLC takes 86 rounds for 72, but `case2000_goc` 109 for 127. |
| Waiting for rows that are stuck | The gap of `case2000_goc` is four times as wide |
| Windows where the agreement is far from the relaxation | 0.13% dearer on 50 modelled days |
| Ending a futile turn early | Trading takes 87 s for 75 on 50 modelled days |
| Secants for the weight on market flows | 219 s for 189 on 50 modelled networks; RTS-GMLC is 0.4% dearer |
| Cancelling loops along paths | The clearing's own solver could do it in half the lines, but took 20 to 350 times as long at 150 ties |

The finer ranking of plans is still unmeasured.

## Unseen seeds

Twelve engines took 400 to 440 s on four ordinary days. Beside one area at 40 s, six cold runs took 82, 84, 86, 117, 143 and 397 s, so the target of 90 s is missed. Beside one engine,
the intraday median was 69 s. The rule for keeping flows beside a slow area was found on three of these seeds, and then checked on the eleven above.
Of 386 feasible runs of the differential check, none was refused or had a false bound, and one reached its limit of 10 s of processor time.

## What refactoring alone can save

A second reading of the whole package looked for code that could go without changing any result. It saved eleven lines, mostly repeated
questions about areas and tables. Every task, agreement and refusal in the package's tests was hashed before and after, and all 438,744 were the same.
So a much smaller method must compute something else. These ideas were rejected on reading, and not built:

| Idea | Why not |
|---|---|
| A library's factorisations in the clearing | They would round differently, and would give up on rows that depend on each other. The loop law and the fitted prices use gonum already. |
| One rule for taking in an answer while pricing, fixing and settling | The three differ in their steps, tempering and secants, so the shared part is three lines. |
| One stage for confirming and closing | They share only the form of their task. |
| One list of improving attempts | Moves and trades already share `startAttempt` and its clock. Relief and the retry without twins have other limits of time, so results would change. |
| Merging `CalmTolerance` with `EstimateTolerance`, and `Softening` with `Stiffening` | The ablations or tests set one of each pair without the other. |

## A second reader

Reading found no way to publish without a passed stopping test, other than keeping old flows by their proven gap. On 119 tiny scarce studies with a slow area or
engines, most without improving, 16 schedules were over 5% too dear, against 17 before the rewrite. None was unfinished, against two.
Valuing a mismatch at a spike in full beside a slow area changed one of those runs, from the optimum to a refusal. So did leaving spikes out of its tolerance. Neither was kept.

| Changed tests | Verdict |
|---|---|
| A slow area's tolerance when time is short | Weaker, and it undid an earlier fix. Both are restored. |
| Relief within `--improve-for`, and within three calls | Weaker, for a documented change: relief now has six calls. |
| Waiting for a slow area, refuting, sparing, cuts, unlimited transits, the gains of heuristics | They tested only what was deleted. |
| A slow area is called again only while its gap narrows; the money scale stays within what can cross the border | Removed, although both rules remain. Both are restored. |

## The differential checks on the merged code

At 3b05ca43, on seeds that nobody had seen, neither check found an invalid result, a false bound or a false proof.

| Check | Runs | Not published |
|---|---|---|
| Awkward studies of every kind, 93000 to 93029 | 943 feasible | Two refused and two unfinished, all with engines. The target allows one. |
| Stores, losses and limits, 12000 to 12499, with prices judged too | 939 | Six unfinished, of which [five have since been fixed](lossy-loops.md) |
