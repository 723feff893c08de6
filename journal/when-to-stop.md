# When a run may stop

## The problem

Tiny studies were published with load shed needlessly, and most of the deadline unused: see [W246](bug-w246-short-deadline.md), [W247](bug-w247-hurried-standard.md) and
[W248](bug-w248-shedding-beside-an-engine.md). Five places each decided a part of whether a run was done. `search.go` now has the rule, and the manual states it.

All figures are rehearsals of `tests/differential/lumpy.py`: two to four areas with one to three large units each, judged against a central solve.

## How wide is gross

These are the first agreements of 450 runs with a bound, on seeds 3000 to 3599. The share of 10% had been set before they were run.

| Gap, of the value traded | Runs | Over 5% too dear | Shed load needlessly | Would have this gap at the optimum |
|---|---|---|---|---|
| Under 10% | 211 | 0 | 0 | 283 |
| 10 to 20% | 71 | 1 | 4 | 73 |
| 20 to 50% | 69 | 18 | 6 | 54 |
| Over 50% | 99 | 70 | 54 | 39 |

So no wider threshold would do. But over a third of the optima are gross too, which is why one attempt must settle it.

## What counts as an attempt

These are 60 studies of quick areas, with a deadline of 40 s and calls of 0.5 s. They were used for tuning.

| | Refused | Over 5% too dear | Shed load needlessly |
|---|---|---|---|
| Before | 0 | 9 | 6 |
| Attempts never hurry, and six must fail after the last gain | 4 | 5 | 4 |
| Attempts hurry as the first does, and one gain or six failures will do (chosen) | 0 | 2 | 1 |

We had guessed that a hurried attempt only repeats the first. Several quick ones did better than one thorough one.

## Slow areas and engines

A move takes 60 to 80 rounds, so the choice was between calling such an area in each of them and guessing its answers. A guess costs one call an attempt.
The studies here are 24 that the old code or the first step got wrong, so the figures only show what each step adds.

| Step | Over 5% too dear |
|---|---|
| A straight line with the walls that this move has met | 13 |
| It starts with the walls that the run has met, and also confirms. A relaxation as a twin is never dropped. Quick calls take 0.25 s instead of 0.5. | 6 |
| A wall on which the others press is turned round | 1 |
| The area searches exactly if it is small, and no question is asked twice | 1, and W248's three cases are solved |

These failed:

- **The plan's own marginal costs as the line's price.** At a step they are as large as the premium was, and sent the flows to the ties' limits. They are now kept near the converged price.
- **Giving up a move for what the quick areas lose,** beside an engine without a bound. Its estimate was near zero, so every move was given up.
- **A fresh dive in the area.** It met a target by shedding load, and so never searched.
