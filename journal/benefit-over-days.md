# The benefit over days

A day has up to 96 versions, and each is the last word on as little as one period. The real cost is easily cut by period. The baseline is a unit commitment, and is not.

| Baseline | |
|---|---|
| For each version, from the real state | An importer would pay for the same start-ups in every period. In the test's three days that is five starts in place of one. |
| One solve for the week | No file covers the week, and units change. |
| From its own state, with one solve for the versions that share a horizon | The first choice, since a week took three minutes. It was meant to err towards a smaller gain, and did not. |
| **For each version, from its own state** | Chosen. It has no foresight, and costs a solve for each version with news. |

## Why the first choice failed

An independent test closed every tie, so that any gain had to be 0. The report gave gains from −67,500 to 480,000. One file
for many versions cannot say when something became known. A trip became booked maintenance, for which the baseline ramped
down at a cost. A measurement had no place in the plan at all, and the first version's hard final level held for the whole
day. Each could have had its own special case. Instead the splicing of files is gone, and the baseline gets each run's own
file and brief.

## How events reach it

| Option | Why not |
|---|---|
| Give it the measurements | A measured level would erase its own course, and with that most of the gain from stores. |
| Translate each measurement, and let a run's replay count it | Withdrawals, scenarios, files that restate the plant and earlier releases' notes would each need a translation. |
| Replay the real plans without any measurement, and take the difference | A store stops at empty, so water that was found and then used would distort it. |
| **Replay the outages against both sides' plans since the last correction. Whatever else the real run began with is the next correction.** | Chosen. It reads only recorded openings, and uses a run's `replay`. |

A unit is corrected only if both sides had planned the same status. That a unit which was really planned off is measured off says nothing of one that the baseline runs.

## Decisions

- **At the real state and the real flows, the baseline is the real plan.** Stores have many equally cheap plans, and another of them meets the next trip better or worse by chance. No gap bounds that.
  This alone would pass both placebos, so `tests/past/test_benefit.py` also plays them with it turned off. The baseline must then reach each real run's problem by itself: the real plan must be valid for it, and cost what its own does.
- **A table that repeats the published flows is not known in advance.** It has the imports that replaced a tripped unit, and the baseline would ramp down for them before the trip. So until the table departs from those flows within a version's horizon, the baseline has that version's own.
- **Closed ties carry the least that their limits allow.** That needs no knowledge of `outside`. A held tie's brief has its flow for limits, so those come from the coordinator.
- **Stated flows keep the outside equivalent,** so contingencies are judged as in the run. Closed ties are open, and take no detours.
- **The loop law is priced, and not imposed,** since that would need the other areas' baselines. [W2890](bugs/w2890-baseline-ignores-the-loop-law.md) has the options.
- The solver's own shortfall is priced afterwards, and not offered to it at the user's value. So a low value cannot make the baseline shed load that the area would have served. The same holds for the file's shedding.
- A shortfall counts from the validator's tolerance on. With the solver's own, 0.0015 MW at the real flows had a period listed apart.
- With flows on the ties, the real commitment is tried too. Otherwise the heuristic's own gap would show as a gain near the real flows.
- An own solver tells only a plan's cost from some period on. A stretch costs the difference of two such figures, so it is cut only at versions, days and missing prices.

## Time

An area of 800 units and five stores (`generate --areas 2 --generators 800 --periods 192 --period-minutes 15 --storage --seed 7`), with a new forecast in each version, in processor time on an overloaded machine.
A version took 3.5 to 4.5 s, of which the search was about three quarters. So a week of 672 would take 40 to 50 minutes. The aim was ten, and the first choice took three. A version without news needs no solve.

I tried keeping the last commitment, and only dispatching it again, while its prices proved it within 0.5% of the optimum. A dispatch took 0.8 to 1.0 s, and a search 2.5 to 3.8 s.

| Change of demand | Proven gap | True excess |
|---|---|---|
| 0.2% | 0.24% | 0.001% |
| 0.2% twice | 0.59% | 0.009% |
| 1% or 3% | It falls short. | |

Over eleven versions with changes of 0.2%, the mean was still 2.9 s, since a failed try is paid on top. That did not justify a threshold and a baseline that errs towards a larger gain.

A later try used a like area with 55 lines, on one core of a busy machine. A version took 3.1 to 5.3 s. Of a mean of 3.9 s, the cold relaxation
was 2.3 s and the dive 0.8 s. Reading, building and checking were 0.8 s, which alone is nine minutes for the week.

| Change, on three versions | The relaxation | |
|---|---|---|
| None | 1.9 to 3.1 s | |
| A tolerance of 1e-5 or 1e-4, and not 1e-7 | 1.7 to 3.1 s | The plan is up to 0.003% dearer. |
| The last version's energy prices as the first guess | 1.5 to 1.9 s, against 1.9 to 2.1 s | With fewer or shorter steps of the predictor it took up to 3.7 s. |
| The first-order solver of a run's dives | 1.0 to 1.4 s | At fixed flows its dive ended 26 to 53 MW short. |

None was kept. What would help is a relaxation that keeps its columns and basis when demand changes and the first period drops out.
