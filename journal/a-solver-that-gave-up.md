# A solver that gave up

**The problem.** A PyPSA area of 320 units stopped at its limit of 10 s, and a schedule of 716 to 913 M was published where 73 M is right, with most of the deadline unused.

**The cause.** The plan was valid, and validity was all that a confirmation asked for. The solver's gap went only into the run's gap bound. The prices had converged on the relaxation, so the stopping test had passed.

## Where the rule goes

| Option | Verdict |
|---|---|
| The coordinator rejects a wide residual | An engine without a bound has none, and small areas have wide ones at their optimum. |
| Mark the state, and have each confirming task look at the mark | A commitment reaches a plan through fix, settle, confirm, keep and transit. Each would need the mark, and so would every later task. |
| **No search returns such a plan** | Chosen. `until_good` in `area/engines/patience.py` repeats the search from its plan with twice the time, so nothing downstream changes. |

The first two were rejected by reasoning. The area needs no deadline: its call stays open, so the run is refused as waiting for it, or holds it. A search for a bound alone is exempt, since its plan is never used.

The built-in solvers always finish a dive. Only their later searches are cut short near a deadline, and those go on under the same rule, measured against the area's proven bound. Their two inner calls of HiGHS (5 s and 1.5 s) start from a finished plan, and keep their limits.

## Engines that do not say why they stopped

Engines gain `timed_out`, and `relative_gap` for one such as the Egret example, whose bound proves nothing of the area's file. Existing engines report at most a gap.

- The clock decides first: a call that took 90% of its limit ran out of time.
- A `Solver` was never given a limit, so it has its own, which the clock cannot see. A gap over 10% therefore counts as giving up too.
- **That was too wide at first.** It refused an existing test's heuristic, which reports a gap of 1e9 because the interface demands a finite one. A gap over 200% now counts as no statement.

These two figures are judgement, not measurement. An engine that sets `timed_out` is subject to neither.

**A second reader** ran an engine that was written for the earlier manual on a real cluster. One that improves with time was published with its good plan, one that reports nothing was believed,
and one with a limit of its own of 1.2 s was refused, naming its area. But the band from 10 to 200% was wrong at both ends.

- An engine that finished at once, with the best plan and a gap of 28%, was called 51 times and refused.
- By that rule, one that stops at its own limit with a gap over 200%, the worst case of all, was believed.

So the 200% is gone, and the clock decides that too: a call of under a second has met no limit. Now the first is published, and the second refused.
The clock alone would believe every engine with a limit of its own, which is the original fault. **The cost** is that a slower engine with a gap over 10% looks the same whether it finished or not. It is refused until it reports `timed_out`, and the log says so.

## More time alone would be slow

HiGHS starts each search from nothing, while we hold the relaxation's basis. So when the first half of the time ends without a proof, the search now first solves the small problem around that relaxation (RENS), and goes on from its result.
The study above now commits at 72,392,902, where the built-in solver gives 73,274,612 with its reserve and without the store. The run took 198 s on three busy cores. No search in that run had to be repeated, so
the gain there is this step's, and the rule is the guarantee behind it. The rule was not timed on that study without this step. Egret, with 70 to 80 units and 2 s, found no plan in 2 s or 4 s, and had a confirmed one after 38 s in all.

## What it costs other runs

`python -m bench suite KINDS --seeds reporting --count 4` ran once at dad227b0 and once at its parent, on a simulated clock. No run was refused, no search was repeated, and the same two runs were dear: 0.645 and 0.136% before, 0.651 and 0.133% after.

| Kind | Median and worst wait before, s | After |
|---|---|---|
| `ordinary` | 21, 69 | 21, 75 |
| `small-areas` | 81, 120 | 81, 120 |
| `short-deadline` | 26, 38 | 26, 38 |
| `slow-area`, cold and intraday | 212, 363 and 146, 268 | the same |
| `one-engine`, cold and intraday | 266, 416 and 154, 326 | the same |
| `all-engines-small`, cold and intraday | 6, 18 and 4, 5 | 6, 12 and 4, 5 |

These are 36 runs of the quick size. Searches that end by the clock vary from run to run, and we did not repeat them to separate that from the change.
