# What each heuristic gains

## The problem

Heuristics had been added one at a time, each for the study that was failing that day. Nobody knew which still mattered.

## The measurement

Each was switched off in turn with `python -m bench suite --without NAME`, on the method of e1686b6 just before it was committed.
The runs are rehearsals on tuning seeds, of all kinds of day at quick size and of most at full size. A heuristic for slow areas or
for warm runs was tried only on the kinds that have those. Every column is the change against the same runs with nothing switched off,
so **a positive figure is what the heuristic gains**.

- A miss is a refusal, a wait of over 810 s, or a cost over the best known by 0.1%, or by 0.5% in small areas.
- The cost is the mean excess over the best known schedule, with its standard error. A run counts for at most 1%, and so does a refusal.
- The wait is the median change over the kinds of day. The last column has the worst kind, in the same units.

Any change sends a search down another path, so a change of one or two misses is noise. Each kind has only a few runs, and the last column is noisier still.

### Kept

| Switched off | Name | Runs | Misses | Refused | Cost, % | Wait, % | The kind of day that loses most |
|---|---|---|---|---|---|---|---|
| Further attempts | `further-attempts` | 160 | +9 | +0 | +0.033 ± 0.010 | -22 | cost +0.17 on small-solar; wait +3 on ordinary (full size) |
| Pinning a slow area's flows while the others confirm | `held-flows` | 84 | +8 | +1 | +0.066 ± 0.020 | +38 | cost +0.23 on slow-scarce: intraday; wait +146 on slow-solar: intraday (full size) |
| Pricing again after each rung | `repricing` | 160 | +7 | +2 | +0.028 ± 0.013 | -13 | cost +0.95 on rival-stations; wait +42 on large-units (full size) |
| Calling a slow area before the others are fully at rest | `rest-share` | 84 | +5 | +1 | +0.027 ± 0.014 | -2 | cost +0.12 on slow-solar: intraday (full size); wait +93 on slow-solar: intraday (full size) |
| Rounding a size class in one solve | `size-classes` | 160 | +5 | +2 | +0.032 ± 0.013 | +4 | cost +0.52 on price-steps (full size); wait +422 on ordinary (full size) |
| Softer first terms for a slow area | `first-softening` | 83 | +5 | +2 | +0.028 ± 0.018 | -7 | cost +0.14 on slow-scarce (full size); wait +119 on slow-solar: intraday (full size) |
| The higher premium on a slow area's ties | `slow-premium` | 84 | +5 | +1 | +0.038 ± 0.018 | +0 | cost +0.11 on slow-solar (full size); wait +123 on slow-solar: intraday (full size) |
| A premium that grows with the period's own price | `own-price-premium` | 160 | +4 | +0 | +0.006 ± 0.008 | +1 | cost +0.08 on slow-scarce: intraday; wait +56 on scarce (full size) |
| Taking a rung again in turn | `turns` | 160 | +4 | +2 | +0.018 ± 0.009 | +0 | cost +0.95 on rival-stations; wait +49 on rival-stations |
| One price for a zone in the bound | `zones` | 160 | +2 | +0 | -0.001 ± 0.005 | +1 | cost +0.08 on scarce (full size); wait +29 on open-borders |
| Over-relaxation | `over-relaxation` | 160 | +2 | +1 | +0.006 ± 0.009 | +5 | cost +0.46 on rival-stations; wait +63 on large-units (full size) |
| Rounding a size class up | `rounding-up` | 160 | +2 | +0 | +0.001 ± 0.001 | +0 | cost +0.03 on slow-solar: intraday; wait +23 on scarce (full size) |
| Settling again | `settling-again` | 160 | +2 | +0 | +0.006 ± 0.005 | -7 | cost +0.07 on slow-scarce; wait +6 on ordinary (full size) |
| Stiffening a slow area that swings | `swing-growth` | 84 | +2 | +0 | +0.012 ± 0.007 | +0 | cost +0.12 on slow-scarce; wait +1 on slow-solar (full size) |
| A high premium on the last few MW | `negligible-premium` | 160 | +1 | +0 | -0.000 ± 0.003 | +1 | cost +0.04 on slow-solar: intraday; wait +13 on rival-stations |
| Another stiffness in each attempt | `varied-attempts` | 160 | +1 | +0 | +0.005 ± 0.008 | +0 | cost +0.16 on small-solar; wait +8 on small-scarce |
| Capping multipliers after a rounding | `tempering` | 159 | +1 | +1 | +0.011 ± 0.009 | +0 | cost +0.23 on slow-scarce; wait +99 on slow-scarce |
| Growing margins round a miss | `growing-margins` | 160 | +1 | +0 | +0.002 ± 0.002 | +0 | cost +0.05 on slow-solar: intraday; wait +13 on slow-solar |
| Random jumps in the pump | `jumps` | 160 | +1 | +1 | +0.006 ± 0.006 | +0 | cost +0.15 on catalogue; wait +58 on catalogue |
| The limit on inherited weights | `weight-range` | 109 | +1 | +1 | +0.010 ± 0.009 | -1 | cost +0.22 on slow-solar (full size); wait +72 on updates: 1 MW (full size) |
| The stopping test period by period | `unevenness` | 110 | +1 | +0 | +0.001 ± 0.001 | +0 | cost +0.01 on updates: intraday; wait +8 on updates: 1 MW (full size) |
| Thorough search in large areas | `thorough-search` | 160 | +1 | +1 | +0.006 ± 0.006 | +0 | cost +0.46 on rival-stations; wait +9 on rival-stations |
| Branch and bound in windows | `window-search` | 160 | +0 | +0 | +0.000 ± 0.002 | +0 | cost +0.04 on slow-scarce; wait +7 on ordinary (full size) |
| Giving up a slow warm start | `warm-round-limit` | 109 | +0 | +1 | +0.008 ± 0.008 | +0 | cost +0.22 on slow-solar (full size); wait +2 on updates: 1 MW |
| Holding the base version's flows | `holding` | 110 | +0 | +0 | -0.001 ± 0.001 | +0 | cost +0.00 on updates: 1 MW; wait +372 on updates: 1 MW (full size) |
| Polishing | `polishing` | 160 | +0 | +0 | +0.003 ± 0.008 | -8 | cost +0.12 on slow-scarce: intraday; wait +5 on ordinary (full size) |
| Softening after a failed stopping test | `halving` | 160 | +0 | +0 | -0.001 ± 0.005 | +0 | cost +0.07 on small-scarce; wait +31 on small-scarce |
| Stiffening where an area is stuck | `stuck-stiffening` | 160 | +0 | +0 | +0.005 ± 0.012 | -3 | cost +0.49 on rival-stations; wait +48 on shortage |
| The exact search by HiGHS | `exact-search` | 160 | +0 | +0 | +0.000 ± 0.000 | +0 | cost +0.00 on solar (full size); wait +13 on rival-stations |
| The feasibility stage | `feasibility-stage` | 160 | +0 | +0 | +0.000 ± 0.000 | +0 | cost +0.00 on short-deadline; wait +8 on rival-stations |
| Tilted prices in the pump | `tilt` | 160 | +0 | +1 | +0.006 ± 0.005 | +1 | cost +0.10 on slow-solar; wait +64 on small-scarce |
| A soft first attempt | `soft-rungs` | 160 | -1 | +0 | -0.007 ± 0.005 | -0 | cost +0.01 on large-units; wait +25 on solar |
| Testing anyway after 20 rounds | `patient-rounds` | 160 | -1 | +1 | +0.000 ± 0.008 | +0 | cost +0.45 on rival-stations; wait +50 on small-scarce |
| Weights that follow the areas' slopes | `secants` | 160 | -1 | +0 | +0.002 ± 0.008 | +4 | cost +0.12 on slow-scarce: intraday; wait +64 on large-units (full size) |
| Stiffening over the rungs | `rung-stiffening` | 160 | -2 | +0 | -0.009 ± 0.009 | +0 | cost +0.06 on slow-scarce: intraday; wait +13 on solar |
| Fading of the changes of weight | `fading` | 160 | -4 | +1 | +0.004 ± 0.012 | +1 | cost +0.45 on rival-stations; wait +49 on solar |

### Deleted

| Switched off | Name | Runs | Misses | Refused | Cost, % | Wait, % | The kind of day that loses most |
|---|---|---|---|---|---|---|---|
| Rounding as the base version did | `follow-base` | 109 | +0 | +1 | +0.008 ± 0.008 | +0 | cost +0.22 on slow-solar (full size); wait +14 on updates: 1 MW (full size) |
| Slower growth of high premiums | `late-growth` | 160 | +0 | +0 | +0.000 ± 0.000 | +0 | cost +0.01 on scarce (full size); wait +10 on rival-stations |
| Two more rounds after polishing | `following` | 160 | +0 | +0 | +0.000 ± 0.004 | -1 | cost +0.07 on slow-scarce; wait +4 on rival-stations |
| Wider scopes of polishing | `wide-scopes` | 160 | +0 | +0 | -0.004 ± 0.006 | +0 | cost +0.02 on scarce; wait +13 on slow-solar: intraday |
| A dearer shortfall in each attempt | `shortfall-growth` | 160 | -1 | +0 | -0.000 ± 0.000 | +0 | cost +0.00 on scarce; wait +11 on rival-stations |
| A stricter estimate when rounds are cheap | `leisurely-estimate` | 160 | -1 | +0 | -0.007 ± 0.006 | +0 | cost +0.01 on rival-stations; wait +20 on rival-stations |
| Softening before settling | `settle-softening` | 160 | -1 | +1 | +0.004 ± 0.008 | -1 | cost +0.46 on rival-stations; wait +9 on rival-stations |
| Doubling weights while settling | `settle-growth` | 160 | -2 | +0 | -0.008 ± 0.006 | -2 | cost +0.07 on slow-scarce; wait +16 on slow-solar: intraday |
| Stiffening while polishing | `polish-stiffening` | 160 | -2 | +0 | -0.013 ± 0.009 | +2 | cost +0.04 on slow-solar: intraday; wait +11 on ordinary (full size) |
| Pooling slopes over neighbouring periods | `pooling` | 160 | -5 | +0 | -0.014 ± 0.009 | +1 | cost +0.05 on scarce; wait +27 on small-areas |

## Deleting several at once

Two heuristics can cover for each other, so the candidates were then switched off together, on seeds that the table above had not used much or at all.

| Switched off together | Runs | Misses | Refused | Processor time, % | |
|---|---|---|---|---|---|
| 15 that seemed to gain nothing | 307 | +5 | -2 | -7 | Small intraday runs missed 5 times in 24, against 1 in 21. |
| 14 of those, and the three deeper searches while confirming | 308 | +9 | -1 | -12 | |
| Nine of the deleted ten | 360 | +2 | -2 | -9 | |
| The nine, the soft first attempt and stiffening over the rungs | 354 | +2 | 0 | -5 | |
| **The deleted ten** | 374 | 0 | -2 | -6 | Ordinary full-size days took 24 rounds, against 30. |

So the single trials misled us about some of the 15, and we kept five of them without having found out which. These also stay although the table shows no gain:

- The feasibility stage, which proves that a study with a lack of a few MW has no schedule. The suite's shortages are larger.
- The exact search, the thorough search and the search in windows. They are the last resort on studies in which few commitments fit, and the second row above was the worst.
- Giving up a slow warm start, and testing anyway after 20 rounds. Each limits the damage in a case that the suite rarely meets.

## Repeated once moves had been added

The same measurement, on 62ef48a with a few later commits, at quick size, on tuning seeds that nothing had used. A run made three further attempts at most and no side attempts,
since patient improving would hide what a heuristic does for the first agreement. The heuristics of the moves themselves are measured in [improving.md](improving.md).
Those for integer-only areas and for ties with a reactance were not part of it. Again a positive figure is what the heuristic gains.

| Switched off | Runs | Misses | Refused | Cost, % | Rounds, % | Processor time, % |
|---|---|---|---|---|---|---|
| `repricing` | 78 | +12 | +2 | +0.127 ± 0.035 | -36 | -1 |
| `stuck-stiffening` | 78 | +9 | +4 | +0.070 ± 0.036 | +9 | +12 |
| `turns` | 78 | +2 | +4 | +0.032 ± 0.026 | -2 | +6 |
| `over-relaxation` | 78 | +2 | +0 | +0.030 ± 0.018 | +8 | +2 |
| `growing-margins` | 78 | +2 | +0 | +0.021 ± 0.016 | +3 | +3 |
| `size-classes` | 78 | +2 | +0 | +0.020 ± 0.019 | -3 | +35 |
| `patient-rounds` | 78 | +2 | +0 | +0.008 ± 0.014 | +1 | -0 |
| `held-flows` | 57 | +1 | +1 | +0.071 ± 0.032 | -1 | -0 |
| `own-price-premium` | 78 | +1 | +0 | +0.024 ± 0.015 | +3 | +2 |
| `fading` | 78 | +1 | +0 | +0.022 ± 0.007 | +1 | -0 |
| `tilt` | 78 | +1 | +0 | +0.015 ± 0.012 | +0 | +2 |
| `window-search` | 78 | +1 | +0 | +0.011 ± 0.013 | +4 | -5 |
| `halving` | 78 | +1 | +0 | +0.010 ± 0.021 | +0 | -1 |
| `negligible-premium` | 78 | +1 | +0 | +0.009 ± 0.010 | +1 | +0 |
| `soft-rungs` | 78 | +1 | +0 | +0.007 ± 0.014 | +5 | +3 |
| `settling-again` | 78 | +1 | +0 | +0.006 ± 0.004 | -4 | -7 |
| `varied-attempts` | 78 | +1 | +0 | +0.004 ± 0.005 | +3 | -1 |
| `secants` | 78 | +1 | +0 | -0.001 ± 0.019 | +4 | +1 |
| `slow-premium` | 60 | +0 | +0 | +0.029 ± 0.021 | +4 | +6 |
| `polishing` | 77 | +0 | +0 | +0.023 ± 0.015 | +0 | -13 |
| `rung-stiffening` | 78 | +0 | +0 | +0.018 ± 0.013 | +1 | -2 |
| `planning-again` | 60 | +0 | +0 | +0.009 ± 0.008 | +12 | +9 |
| `tempering` | 77 | +0 | +0 | +0.001 ± 0.013 | -1 | -1 |
| `repair` | 65 | +0 | +0 | +0.000 ± 0.000 | -0 | -2 |
| `warm-round-limit` | 65 | +0 | +0 | +0.000 ± 0.000 | -1 | +2 |
| `plans-by-rounds` | 60 | +0 | +0 | +0.000 ± 0.000 | +0 | +2 |
| `jumps` | 77 | +0 | +0 | +0.000 ± 0.000 | -0 | -1 |
| `exact-search` | 77 | +0 | +0 | +0.000 ± 0.000 | -0 | -2 |
| `zones` | 77 | +0 | +0 | -0.000 ± 0.000 | -0 | -1 |
| `unevenness` | 65 | +0 | +0 | -0.000 ± 0.001 | -3 | -2 |
| `late-quotes` | 60 | +0 | +0 | -0.000 ± 0.000 | -0 | +5 |
| `thorough-search` | 78 | +0 | +0 | -0.001 ± 0.001 | +1 | -0 |
| `feasibility-stage` | 78 | +0 | +0 | -0.001 ± 0.001 | -0 | -3 |
| `rounding-up` | 78 | +0 | +0 | -0.001 ± 0.002 | -1 | -1 |
| `weight-range` | 55 | +0 | +0 | -0.002 ± 0.002 | +2 | -3 |
| `trial-premium` | 65 | +0 | +0 | -0.003 ± 0.002 | +6 | +5 |
| `keeping` | 65 | +0 | +0 | -0.006 ± 0.002 | +63 | -0 |
| `holding` | 60 | +0 | +0 | -0.006 ± 0.002 | +65 | +2 |
| `swing-growth` | 60 | -2 | +0 | -0.005 ± 0.003 | +1 | +3 |
| `rest-share` | 60 | -5 | +0 | -0.004 ± 0.019 | +5 | +4 |
| `first-softening` | 60 | -5 | +0 | -0.008 ± 0.010 | -10 | -5 |

We deleted `unevenness` and `warm-round-limit`, which had now gained nothing twice, and for which we could not build a case in which they help.

The evidence for several others is weak. `swing-growth`, `rest-share` and `first-softening` lose here, but gained in the first table, which had full-size runs. At quick size a slow area seldom swings,
so `plans-by-rounds` shows nothing either, although at full size it is what [ended the refusals](improving.md#a-slow-area-on-hard-days). `tempering`, `thorough-search` and `rounding-up` gained next to nothing in both tables.
They stay only because deleting several such at once did harm the first time, and we have not repeated that trial.

## A test for each heuristic

This now holds only for the areas' heuristics. The coordinator's tuning tests [have gone](one-stand-in.md), and `seeds_test.go` checks the results of many days instead.

A heuristic that no test needs can break without anyone noticing. `make ablations` runs the method's tests once for each switch in
`bench/ablations.py`, and lists those that fail. It took under eight minutes on five busy cores, so it is not part of `make test`.
At first the tests noticed 21 switches of 73. At cf4cf46, with one later test, they notice **61 of 77**.

The tests' areas had smooth costs and no units, so most heuristics had nothing to do. We added a modelled area with whole units, which answers in microseconds.
`internal/method/heuristics_test.go` plays many seeded days with and without a heuristic, and demands cheaper schedules or shorter runs on average.
A single rehearsal with the real solvers was the alternative, but it takes one to four seconds, and one study's result is mostly luck.

We searched for each kind of day, so such a test shows that a heuristic *can* help. Whether it is worth having is for the tables above to say.
On four sets of seeds that the search had not used, 107 of 108 such comparisons came out the same way. Still, the smaller gains can vanish when another part of the
method changes. If that happens, try ten times as many seeds. If the gain is really gone, measure the heuristic with the suite, and delete it or find the day that it is for.

The model can mislead. Nothing links its periods, and in it `polishing` made schedules up to 0.7% dearer, and `stuck-stiffening` and `fading` cost rounds. With the real solvers all three gain.

### The last sixteen

At first no test noticed 16 switches, although we had tried 18 to 45 kinds of modelled day for each. We then measured some of them with the real solvers, on tuning seeds.
As above, a positive figure is what the heuristic gains.

| Switched off | Runs | Cost, % | Mean rounds: with it, without | Outcome |
|---|---|---|---|---|
| `move-tempering` | 56 with small areas or rival stations, improving for 25 s | -0.015 ± 0.014 | 102, 101 | Deleted |
| `swing-growth` | 40 at full size with a slow area, on scarce and solar days | -0.003 ± 0.003 | 35, 30 | Deleted. The longest run took 876 s with it, and 325 s without. |
| The same | 35 with one integer-only area | +0.028 ± 0.029 | 28, 29 | One study accounts for that gain. |
| `easing` | 8 of `loops-small-networks` | +0.24 ± 0.16 | 167, 173 | Kept |
| `cuts` | The same | +0.034 ± 0.023 | 167, 167 | Kept |
| `firming` | The same | -0.007 ± 0.006 | 167, 167 | Kept, although these studies show no gain |
| `proving-split` | The same | -0.13 ± 0.12 | 167, 161 | Kept for [large grids](loop-law.md#prices-for-the-bound) |
| `longer-settling` | The same | -0.08 ± 0.11 | 167, **85** | Kept for [large grids](loop-law.md#other-choices). It doubles the rounds of small ones. |

`varied-attempts` was [removed too](offers.md#another-stiffness-in-each-attempt). The heuristics for market flows now have tests in `internal/method/marketflows_test.go`.
Those tests, and that of [`plain-steps`](unusual-days.md), show that each does what it is meant to, and not what it gains.

[The trials of the first-order method](first-order.md) measured the other heuristics for networks. `network-noise` showed no gain there, and has yet to be removed.

At 2f0f393, `make ablations` found a failing test for 86 of 88 switches. `patient-rounds` and `soft-rungs` then got tests of their own.
`fading` and `engine-over-relaxation` are noticed only by accident, by tests of something else. The tests of `soft-rungs`, `polishing`, `jumps`, `windows`, `reversals`
and `focus` show that they happen, and not what they gain. No setting turns off the removal of loops or the ramps in the clearing. Those have tests of their own in `internal/method/coupling`.
