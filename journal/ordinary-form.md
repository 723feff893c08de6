# A model file's stores in one form, and one rule for its rows

## The problem

An independent test found ten faults in how a model file goes on from a published plan. Four came from `"at": "beginning"`, which had its own
branch in the continuation, the carried state, the past and the levels. Three came from rules that dropped a row by its look.

We first wrote `test_model_lakes.py`. It writes one lake in every documented style, and runs it beside the built-in format through new
forecasts, rolls, lapses and gaps. Before the change 29 of its 30 cases failed. It also showed two faults that nobody had listed: a new forecast
for the first period moved the end of a cycle, and one for any past period changed a level that is written as a sum.

## What was built

- `ordinary_form.py` renumbers opening levels on reading, and gives the last level a variable where it is a number or the cycle's opening.
- The past is pinned, openings included. A row goes only if all its variables are pinned or constant.
- A plan keeps its series as they were, by the numbers in the names. `Horizon` alone knows both numberings.

## Options

| Option | Verdict |
|---|---|
| Mend each branch for opening levels | Not tried. Each earlier mend had added a branch. |
| Publish the renumbered levels | Users' programs read `lake_{t}` as they wrote it, and stored plans have it so. |
| Renumber a cycle's opening as its last level | Dropped on paper. When the end gives way, the plan would show that level as the opening, and the first period's other rows would bind it. |
| Also split a cycle of closing levels, and make `first_inflow` a variable | Not built. A bound on such a cycle's last level states the opening, and stored plans have no value for the new variable. |
| Give every opening a series | A unit with long minimum times has dozens. Only stores have one, and any other unknown opening is left to its rows. |

A first version told an old plan by whether it had the new series at all. But a run that adds a series gives it zeros in the kept periods, so a
repeated run after the upgrade took the opening for 0. A plan now marks each period in which it has a store's levels.

## Stored plans

33868b8a planned a day, and its rest from period 3, in each style that fixes the opening by a bound and counts in MWh, except four that it rejects.
This release found all those plans valid, and went on from the day's plan as from its own, intraday and on the next day.

## Cost

A plan has two more series for each store. The package grew by about 150 lines, from 2,630: the new checks, the rule for spilled water and the notes
in a plan added more than the branches had.

On a model of 1,500 units and 40 lakes in 8 periods, a plan's check took 0.26 to 0.39 s against 0.21 to 0.41 at 33868b8a, and the first reading 1.1 to 1.7 s
against 1.2 to 1.4, in three alternating runs on a busy machine. The check of `carried` at first read each unit's whole power balance, which added 0.4 s.
