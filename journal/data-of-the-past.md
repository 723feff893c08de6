# Which data the past is replayed with

## The problem

[The replay](one-replay.md) followed kept periods with the file in force. So a longer minimum down time undid a restart from which a
version had already begun ([W2972](bugs/w2972-a-later-file-undoes-a-restart.md)). Ramps, a store's capacity and inflow, a link's efficiency and a
generator's emissions rewrote the past in the same way. The model in `tests/past` had constant limits, and the chains' judge had copied the rule.

With a new file before half of the runs, five of the seven such histories in the built-in format failed on the old code.

## Options

| Option | |
|---|---|
| Fold the track into its checkpoint when the data change | Nothing before that could be withdrawn any more. |
| Trust a published opening | A withdrawal must undo the openings that followed from it. |
| Freeze a stretch with the data of the first run that keeps it | This is what 33868b8a did in effect, and it needs no test to change. But a file that is loaded at 07:00 would still undo a restart at 04:00 if no run had come between. |
| The file in force at each time | Only the gateway knows that, and only in a live study. |
| **The data of the last run that planned the period** | Chosen. If a run follows each new file, that is the file in force. The plan and its limits also fit each other. |

A published scenario's data count too. That had been the objection, but its plan is taken to have been followed, and could only be by its own limits.

## What the code taught

- **A unit that the file lacks needs data too.** With its last ones, a unit that was off its plan took three periods to stop, and one on its plan
  stopped at once. Two existing tests showed that. It now has no limits then, and so is off.
- **The data are apart from the tracks,** since a cyclic store has no track in its first plan.
- **What a PyPSA store must take while it is out is not kept.** It needs a linear programme for each store, in every run.
- Each era is written only up to its last number that changed, so an inflow that varies costs two numbers a period.

## What it costs

With 800 units and 192 periods, a worker reads a run's inputs in 0.11 s of processor time, where it took 0.08 s. The plan grows from 1.85 to 1.91 MB.
A PyPSA area with units or stores to follow now opens its network once more in every run, which was not timed.

## What was run

- **Histories:** 530 fresh ones on the worker's code, a third of them with revisions. One showed [W3101](bugs/w3101-first-pypsa-plan-after-a-lapse.md).
  Seed 714 fails in both formats, at a stated limit which the model lacks. An outage was ended as "repaired by then" after a roll had moved the
  checkpoint past a measurement that had the unit on. The model then ignores the whole outage, but nothing before a checkpoint changes.
- **Chains:** 49 fresh ones passed, and so did seed 158. That is not the 200.
- **Budgets:** 24 histories with a budget on a unit and a lake, against sums from the model, and with a baseline that had to come to the same. Three showed
  that a measurement from before the first plan had lost its rest, which is mended. They need PyPSA's own model and half a minute each, so the suite has only that case.
