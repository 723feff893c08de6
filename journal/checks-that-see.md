# Checks that see what they had been taught to overlook

Independent tests found versions with plans that no area had confirmed (W201 to W206), while the project's own checks passed. Several of those
checks had been loosened after a failure, or never reached the case. `make planted` had also missed four of fifteen bugs.

## Absences

The chains rolled only if `status` said that the vote covered it, revised only areas that stayed, and had no faults during an absence.
Now the frozen area gets forecasts and outages, the run asks for whatever it likes, and every version is judged against the files that the area had.
A vote without a tail, or a revoked one, excuses a refusal only if the judge's own solve finds no plan either.

Chance seldom draws the four or five steps that each known bug needs. So `tests/chains/test_absences.py` plays them in order, with the same judge.
On the programs of a60cfe41 all seven fail, and each in the judge, before the test's own assertion:

| Bug | What the judge says |
|---|---|
| W201, W202 | A unit runs during its outage, in periods 8 and 9. |
| W203 | The balance is 200 MW off in periods 0 and 1. |
| W204 | A tie passes its ramp by 80 MW. |
| W205 | The balance is 5 MW off in every period. |
| W206, KW1 | The published past has changed. |

Two of the first four random chains failed on `frozen_gap_bound`, by 12 and 20. That was the judge's mistake: its rival could move the frozen flows by 0.01 MW
in every period. The rival now keeps them exactly.

The fault harness now takes `--absent` with a day, and has the check *past*. It still takes the gateway's word for a missing tail or a revocation.

## What-ifs that start over

*Resumes* had been changed to let a what-if start over after any fault of a gateway. That is KB4: a gateway's first leader keeps a what-if's
states only in memory. Such a fresh start now breaks *what-ifs resume*, which has its own name so that it hides no other setback.
`TestAWhatIfResumesAfterItsGatewaysFailover` shows it every time. No fix was tried.

## Planted bugs

Run again at a60cfe41, three at a time on seven cores, all four that had been missed were caught. The folders of the misses are gone, so their
cause is not known. But the script had three weaknesses:

- Most stories were told a fixed number of times, though timing decides whether they meet the bug. They are now told until the evidence appears, for up to 60 versions.
- `unchecked-comparison` needed luck. `flipped-bits` took eight minutes and 84 versions to hit it. The new story `flipped-claim` damages the record that every write compares.
- Any complaint of the right promise counted. Two of these runs broke *once a slot* without any bug in the timetable, which would have "caught" `forgets-missed-slots`.
  The evidence must now match a pattern. A miss says whether the run ended early.
