# One replay in place of the plans' notes

## The problem

An hour's independent test found about twenty wrong starting states, nearly all in plain use. Each plan carried notes
that the next run edited: which measurement had been counted, from which period, which it had superseded, which only
replaced periods had counted. So the state depended on when runs had happened. A withdrawal had to undo notes, and
invented a reading to do so. Every fix had added another note.

## The design

A plan now carries only what was *planned*: for each unit and store a checkpoint, and its plans since then, with the
opening of each. The gateway keeps what was *stated*. Every run replays the one against the other, from the latest
measurement that is due or else from the checkpoint. [The manual](../docs/real-state.md) has the rules.

| Module | Job |
|---|---|
| `track.py` | The record, `initial.x-past` |
| `eras.py` | The data that each period was planned with |
| `replay.py` | The rules, which are pure, and the same for both formats |
| `starting_state.py`, `real_state.py` | Feed them in a run, and record the openings |
| `openings.py`, `as_recorded.py` | Read plans. `check`, reports and tails never replay. |
| `earlier_notes.py` | Converts a plan of an earlier release as it is read |

| Option | Why not |
|---|---|
| Mend each note | Three rounds had done so. |
| Replay from statements and rows alone | Without each plan's opening, a store's correction counts twice. |
| A log of all statements, for ever | Only recent ones can be withdrawn, and the audit log has the history. |
| Let the replay cross gaps by itself | The gaps' rules need a file, and differ by format. The replay holds the state, and records an opening only where that differs from the plans' or a statement is about the gap. Those rules then apply on top. |

## Where the code corrected the design

The design had been checked against a model with constant limits and one file.

- **Checkpoints move only with a roll.** A frozen area's plan for the eve of a roll is its own base, and would have moved
  them a horizon past what the gateway still accepts.
- **A file without `initial_state` still gives the units' state at period 0 of a first horizon.** The design ignored it. The
  chains correct such a state, the gateway accepts that, and it would have been confirmed and then ignored. A scenario
  that changes it would have been ignored too.
- **After a restore or a change of format, a file's state is not dated by its `start`.** The documented procedure restates the
  units in the old file. A measurement from the backup would have overruled that.
- **A leg has the store's power.** The notes remembered the inflow with which an outage was counted. Tomorrow's file lacks
  it, so it is inferred from what the plan expected.
- **A published output always fits.** Otherwise a derating would rewrite how a unit had come back from an earlier trip.
  Changed ramps and minimum times still did, until plans kept [each period's data](data-of-the-past.md).
- **A daily outage needs a beginning,** or a new one would apply to yesterday. The gateway gives it one.

## The check

`tests/past` has a model of the rules that imports nothing from Tieline and forgets nothing. Random histories drive the
worker's code, or a real cluster by its commands. Each run must start from the model's state, and keep every limit from
there. It was written after the first draft of the replay, and not before. The last release fails 40 of 40 histories of
40 steps. It found two faults that the new code had kept: a PyPSA area that reopened a lapse before its first plan began
from zeros, and a gap's rules heeded an outage that a measurement had overruled.

The converter was compared by playing short histories on 33868b8a, and three more runs on the new code. Of 200, the old
code got 57 right, and the new code continues all of those rightly. At first it missed four: the notes of PyPSA stores
did not say when they were busy, and a half-past measurement that the old rounding had counted fell behind the checkpoint.

## What it costs

The worker's time to read, continue and write one plan of 800 units and 96 periods, three in ten of which vary. Each
figure is one run's processor time on a busy machine, so differences under about 0.2 s mean little.

| Case | 33868b8a | Every opening kept | Now | Plan, before and now |
|---|---|---|---|---|
| Rolled every period, nothing measured | 0.18 s | | 0.32 s | 1.06 MB, 1.39 MB |
| The same, with every unit measured each time | 0.57 s | 2.5 s | 0.58 to 0.95 s | 1.49 MB, 1.47 MB |
| Not rolled, with every unit measured each time | 0.94 s, in period 39 | | 0.83 s, in period 94 | 5.04 MB, 1.22 MB |

The design kept every opening. A unit's is *moot* if its status and count are the plan's, and the next row can be reached
both from it and from the row before: then every replay gives the same with it or without. The next run drops it.

## What was run

Over 430 fresh histories on the worker's code and 8 on a cluster found nothing. Of 87 fresh chains, 84 passed. Two showed
faults of the judge, and one a wrong end price that 33868b8a has too (W2761). A short fault run with absences and events,
which was cut off before its end, kept *carried*.
