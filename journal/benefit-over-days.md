# The benefit over days

A day has up to 96 versions, and each is the last word on as little as one period. The real cost is easily cut by period. The baseline is a unit commitment, and is not.

| Baseline | |
|---|---|
| For each version, from the real state | An importer would pay for the same start-ups in every period. In the test's three days that is five starts in place of one. |
| For each version, from the baseline's own state | Right, and without foresight. But 672 solves of 3 s are 34 minutes. |
| One solve for the week | No file covers the week, and units change. |
| **From its own state, with one solve for the versions that share a horizon and differ only in series and outages** | Chosen. Each period has the numbers of its own version. It falls back on the second row wherever a unit or a cost changes. |

The chosen baseline foresees the day's forecasts and trips, so it errs towards a smaller gain. Given the real flows as a baseline, three meshed areas of 30 to 40 units
over four versions had gains of -0.15%, -0.40% and -0.25% of their costs. Those runs published their first valid schedules, and the baseline also ignores the loop law, so foresight is only a part of that.

- Real measurements of units say nothing of the baseline's. A store's correction is water that either would have found, so it is added where the next solve begins.
- The solver's own shortfall is priced afterwards, and not offered to it at the user's value. So a low value cannot make the baseline shed load that the area would have served.
- A shortfall counts from the validator's tolerance on. With the solver's own, 0.0015 MW at the real flows had a period listed apart.
- With a stated schedule, the real commitment is tried too. Otherwise the heuristic's own gap would show as a gain against the real flows.
- An own solver tells only a plan's cost from some period on. A stretch costs the difference of two such figures, so it is cut only at versions, days and missing prices.

## Time

An area of 800 units and five stores (`generate --areas 2 --generators 800 --periods 192 --period-minutes 15 --storage --seed 7`), on a busy machine. One real version was
read from its gateway 96 times, each time with another first period and no cached file. That day took 25.5 s of processor time and 33 s in all, of which 2.8 s were the baseline.
A week of real versions was run only for an area of two units: 672 versions, 640 of them archived, took 8.7 s, and gave the figures worked out by hand.
Of the large area's time for versions, a profile gives 39% to reading the plan, 29% to reading the file, and 14% each to splicing and to the starting state.
Reading versions in several processes would divide nearly all of that.
