# The plans behind a standing vote

**The problem.** A [standing vote](../docs/absence.md#standing-votes) rests on two plans that no run makes: one for the next roll, at the coordinator's tail, and
one at the frozen flows after the area's files have changed. Every publishing run waits for the first, so it must be cheap. A wrong one would be
followed for a day by an area that nobody can reach.

## One job, and whole plans

Both are an ordinary intraday problem whose ties have no room. The tail is a run on the rolled horizon that keeps everything up to the end of the present
plan. So rolling, minimum times, stores and every kind of solver needed no new code, and the gateway stores a whole plan that it never has to read.

| Option | Why not |
|---|---|
| Plan the whole rolled horizon again | It would be cheaper to follow. But the area cannot know when the roll comes, so its two plans must agree where they overlap. |
| Repeat the last day | It makes up a forecast. |
| Validate the tail alone | A run's first open period has allowances: a unit may trip, and a measurement moves a store's level. The roll that uses the plan begins earlier. So the validator checks it from the first period that the vote's own run could change. |

That last check rejected all four tails of the first trial, rightly. A profile of two days without a `start` begins anew with each horizon, so
the same hour has other data after a roll. Such a file has no tail.

No vote rests on shedding load that the last plan served, since neighbours might have served it. A shortfall of reserve at the file's own price is allowed, but only
after a dive has been free to start other units.

## The cost of a tail

These are processor seconds, on jobs that were recorded from real clusters and replayed. The machine was busy, and repeats differ by a fifth. A tail has 96 quarter-hours.

| Design | 24 jobs of 8 areas with 100 real units | 28 jobs of 4 areas with 300 to 800 units and 100 buses |
|---|---|---|
| A dive as in a run, unless the last tail's commitment serves | 70.4, the worst 17.8 | 26.1, the worst 2.7 |
| Accept roundings of 1% | 13.9, and up to 0.9% dearer | 24.5 |
| Accept 0.3%, and search as in a large area | 11.0 | 22.3, and up to 0.1% dearer |
| The same, stop if the relaxation is short, and only dispatch the last commitment | 20.3 | 33.2 |
| **The same, but mend that commitment where it is short** | 13.7, the worst 2.1 | 26.9, the worst 2.5 |

A large area needs 1 to 2.5 s for a cold tail, which is once a day. Afterwards the last tail is joined to the new plan and validated, in 0.1 to 0.5 s, or
dispatched again, mostly in under 1 s. The brisk settings are for tails only. A plan after a trip will be followed, and gets the usual search.

A hopeless tail used to search for 15 to 30 s, and turned a run of 12 s into one of 45. The relaxation now ends a cold one after 0.1 to 1.1 s. With an earlier
tail to mend first, it took up to 5.2 s.

The first trials used the generator's own flows, on which most tails took under a second. They showed nothing.

## What real processes showed

- `tieline outage --from K` asked the gateway for the latest version, which is just what a cut-off area with a vote cannot give. So the one command that a trip needs failed.
  Periods now count in the horizon in force.
- On a local cluster, `load` and `audit` waited for the absent gateway, and failed. They leave it out, but only after as long as a run would wait, so that a failover loses no file.
- `status` read the votes by a call that an area's operator may not make.
- A cut-off area could not read the plan for the tail, and so had nothing to follow after midnight.

**Left as it is.** If an area plans again in private and no version commits without it, the next run continues from the published plan, and not from the private one.
An absent area's end prices are unknown in the tail.

## The runs

They were on three cores of a busy machine, unless the row says otherwise.

| Run | Result |
|---|---|
| `python -m bench absence` with 5 areas of 20 to 30 units and stores | 97 versions, 91 with areas absent, and two absent in the roll. None was refused, and no promise broken. A run in which an area had just gone took up to 19.3 s, and later ones up to 4.2 s. The slowest return took 2.2 s. |
| The same with 12 areas | It was stopped after 23 versions, none refused, and was not judged. |
| 43 chains with standing votes | All passed. One more was stopped before its end. |
| The six stories of absence | 161 versions and 47 faults. *Survives* objected to four refusals, for a revoked vote, one that had run out and a closed tie. They are documented, and the check now knows them. All else was kept. |
| `make faults-absent`, beside two other clusters' load | **Failed.** No run committed for two minutes, and replies were late, until that load ended. It stopped before the final reading. |
| `make faults-absent`, alone | 346 versions and 321 faults. A time limit ended it in its last story, before the final reading, so *atomic* and *one outcome* have no verdict. ***Steady* was broken once:** a version's flows moved on unchanged data, and it cost 0.02% more. The cause is below. |
| `make faults-absent` at ef0d2faf, alone on four cores | **Passed,** in 14 minutes: 391 versions, 111 of them with an absent area, and 323 faults. All 27 promises were kept. |
| `python -m bench absence --areas 12 --ties 30 --fleet pglib --seed 43000`, at 9d0f53d1 on 20 cores | 97 versions, 81 with areas absent, but none in the roll. 24 leaders were killed, beside 162 what-ifs. No run was refused and no promise broken. A run took up to 21.5 s when an area had just gone, and otherwise up to 7.2 s. A return took up to 2.2 s. |
| The same at 9d0f53d1, with both fixes below | **Passed,** in 15 minutes: 407 versions, 109 of them with an absent area, and 323 faults. |
| Three planted bugs | Each was caught. |

Both unfinished runs also reported *absent* as broken, 34 and 38 times, and *feasible* once, for a version that was never read. Their records have exactly 34 and 38 cases
in which nobody had read one of the two plans that *absent* compares. Where both had been read, 72 and 65 times, they were the same.

## Why the flows moved

A version records how much flow the ties forced, and its flows are given up once less is forced: see [clearing](clearing.md). Frozen ties looked like forced ones.

| Version | Run | What it did |
|---|---|---|
| 44 | An area was absent. | It recorded that area's flows as forced. |
| 45 | The area was back, from period 1. | It took period 0 of its warm start from version 44. |
| 46 | The same data, from period 0. | It found 197 MW less forced in period 0, and gave up the flows of version 45. |

The run had a deadline of 3 s, so the first guess was haste. But the two workers' logs that were read have no `keep` job for it: the old flows were never a candidate.

A run with a frozen area now hands on its base's forced flows. That fix was made for a direct return, and covers this one too:
`TestUnchangedDataKeepTheFlowsAfterAHeldAreaHasReturnedInAnIntradayRun` fails without it. As first made it had a cost. If a forced flow ended during an absence, the old figure was handed on, and
every run of the absence could give up its flows. So a run hands on the lesser of its base's figure and its own. `TestAForcedFlowThatEndsWhileAnAreaIsHeldFreesTheFlowsOnlyOnce` failed first.
