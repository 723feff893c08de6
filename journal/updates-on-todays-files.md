# An update is judged on today's files

**Problem.** A version handed on its gap and its typical price, and the next run used both as tolerances. W1637, W1761, W2301,
W2304 and W2305 were all that. Each earlier fix took one more kind of gap out of what was handed on.

**The check** is `python -m tests.differential FOLDER --trials updates`. It gives a tiny study one of seven histories, and judges the update
against a central solve with the same past. A quarter of the seeds have a slow area, an engine or a twin each, and half are linear.

| Build | Seeds | Updates | Too dear | Of those, shed needlessly |
|---|---|---|---|---|
| 33868b8a | 2000 to 2119 | 118 | 7 | 3 |
| With the rule below | 2000 to 2159 | 158 | 1 | 0 |
| The same, on unseen seeds | 3000 to 3155 | Up to 156 | 0 | 0 |

The one, seed 2157, is 1.9% dear. It searches beside an area at 40 s a call until its time is over, which is W920.
Two unseen updates on the same files were not quick: seed 3004, which is mended, and 3093, which is B2822. That run was stopped before it had counted its studies.

## The rule

Old flows stay if today's gap is one at which a first run would make no search. What the version hands on can only narrow that.

Most small studies have wider gaps, and a repeated run must still be quick. Nothing in the answers tells it from W1761's change.

| Option | Verdict |
|---|---|
| Search whenever the gap is wide | Exact, but 137 of 165 small studies would search again on every repetition. |
| An area whose own residual is wide rejects its plan after a change | One area's change can let another's unit run. |
| An area says whether its files have changed | Exact, but a new fact on the border, in every run. |
| No plan stands after any change | Exact, but large studies would confirm again after an idle unit's outage. |
| **Only after a wide gap, no plan stands after any change** | Built. The answer is the one that an invalid plan gets. |

A plan notes a digest of its files, and the warm start one of the grid. If all are the same and no earlier period opens, the problem is the
same or narrower, so the version's bound is published again. A tiny study's repeated run had taken a whole new proof.
The digest also has whether levels give way, since that widens the problem.

## The scale among engines

On W2305's study, the first ordinary run after a scarce day:

| Tried | Dearer than the optimum |
|---|---|
| Take the typical price and limit the weights after the first plans | 6.0%. An engine at a limit only repeats the bid's price. |
| The same after every round of plans | 1.4%. The calls spent on coming down widened the stopping test. |
| **Start cold once the prices are four times off,** as quick areas do | 0.004% |

## What it costs

Twelve generated areas of 300 to 800 units with stores, 30 ties and 48 periods (seed 282001), from period 12. Each is one rehearsal, in rounds and simulated seconds.

| Shedding price | Build | Unchanged | One area's demand +0.1% | +3% |
|---|---|---|---|---|
| 50,000 | 33868b8a | 4, 0.7 s | 5, 0.8 s | 5, 0.9 s |
| 50,000 | Now | 4, 0.8 s | 5, 1.1 s | 5, 1.0 s |
| 5,000 | 33868b8a | 4, 1.4 s | 16, 2.9 s | 16, 2.5 s |
| 5,000 | Now | 25, 2.8 s | 25, 2.4 s | 25, 3.4 s |

At 5,000 the first version sheds 7 MWh (W2821), so each update takes [the further steps](load-before-levels.md).

An unchanged update beside a slow area could still take three of its calls, if the version's gap was narrow and the area's bound at the inherited prices was not ([B2822](bugs/b2822-three-slow-calls-in-an-unchanged-update.md), since fixed).
Asking for unchanged files there too mended that. But after any change the old plans were then not compared with a dearer new schedule, so it was undone.
