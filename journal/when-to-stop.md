# When a run may stop

## The problem

Tiny studies were published with load shed needlessly, and most of the deadline unused: see [W246](bugs/w246-short-deadline.md), [W247](bugs/w247-hurried-standard.md) and
[W248](bugs/w248-shedding-beside-an-engine.md). Five places each decided a part of whether a run was done. `search.go` now has the rule, and the manual states it.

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

## Unseen seeds

Both builds ran seeds 5000 to 5295 with default options and 15 minutes: 74 of each kind, a third of them scarce. A slow area took 4 or 40 s a call, and an engine 0.5, 4 or 40 s.
Quick areas took 0.5 s by themselves, and 0.25 s beside the others. Each pair is a60cfe41 and now.

| | Shed load needlessly | Over 5% too dear | Of those, without `wide_gap` | Refused | Mean time |
|---|---|---|---|---|---|
| Quick areas | 3, 3 | 2, 2 | 0, 0 | 0, 0 | 72, 75 s |
| A slow area | 7, 0 | 13, 0 | 0, 0 | 0, 0 | 120, 211 s |
| An engine | 2, 0 | 9, 2 | 9, 0 | 0, 1 | 123, 206 s |
| A twin | 5, 0 | 8, 0 | 0, 0 | 0, 0 | 101, 123 s |

The new code ran 394 seeds in all, where 1,000 were wanted. Four shed load needlessly, six were over 5% too dear, and one was refused. **So the targets of none, one in 100 and one in 1,000 are all missed.**
No result was invalid, and no bound false.

- All four that shed have only quick areas, and were ended by the two minutes after about 240 rounds. The worst was 52% too dear. Their search was hardly changed.
- The refused one, seed 5138, has an engine at 40 s and never ended pricing, so the rule did not refuse it. The old code published it at 790 s, for fourteen times the optimum.

Of 100 linear studies, seeds 4000 to 4099, one beside an engine was dearer warm than cold, by 0.37% of the value traded. Four beside a slow area were dearer when a limit that never binds was multiplied by 100,
by up to 4.7% of it. The opening weights and a stand-in's slopes still follow the ties' capacity.

## What it costs

These ran in turn on 32 cores of a shared host. The last four rows are rehearsals of `python -m bench suite KIND --size full --seeds reporting --skip 23200 --count 2`, and the others are of `python -m bench targets`.
Only the first row was repeated.

| | a60cfe41 | Now |
|---|---|---|
| 12 areas, 48 hours, seed 44100 | 1.7, 1.7 and 2.4 s | 1.6, 1.7 and 2.1 s, with the same rounds and gap |
| With flow-based rows, seed 44101 | 29 rounds | 31 rounds |
| 60 areas, seed 43010 | 39 s, 36 rounds | 32 s, 34 rounds |
| One area at 40 s, ordinary days | 123 and 88 s | 148 and 473 s |
| Scarce days | 137 and 137 s | The same |
| Solar days | 258 and 122 s | 565 and 122 s |
| One engine at 40 s | 120 and 124 s; updates 68 s | 290 and 292 s; updates 240 and 428 s |

Updates beside a slow area still take 44 s. The long runs were not traced. A likely cause is that a marginal cost at a step is as large as the premium, and so is taken for a price spike.
