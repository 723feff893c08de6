# Holding an area whose solver is down

**The problem.** One area without a working solver stopped all twelve until the deadline. With `--allow-hold` a run may go on
around it: the area keeps its plan of the latest version, and its ties keep their flows. The
[manual](../docs/absence.md#a-held-area) says what a user sees. This entry says why it is built as it is. Only the design
that was chosen was built, so the others are rejected by reasoning and have no numbers.

## How the method treats a held area

| Option | |
|---|---|
| Take the area and its ties out of the problem | Its neighbours still have those ties, so every table in every task and answer would need rows added and removed. |
| Treat it as a slow area whose plan is known | The neighbours would only be drawn to its flows by prices and premiums, over several rounds, and every stage would need a rule never to call it. |
| Have its gateway answer each task with the held flows | No stage would change. But the answers would count as solves, and as very quick ones, so that ordinary areas would look slow beside it. |
| **Close the limits of its ties in on the flows, and answer for it inside the method** | A forced flow is a case that the method and the solvers already had. No stage knows of held areas. |

The run starts a new negotiation when it holds an area. That wastes the rounds so far, but the new one starts from the base version's
prices and plans, and such runs took 3 to 16 rounds in all in the trial below.

**Our first plan was to fix a neighbour's ties at the published flows. That can be infeasible.** A neighbour's own plan may be 0.25 MW off
the published flow, and it ramps from its own past. Where a ramp or its fleet is at a limit, it cannot make up the difference. A band round
the flow would cure that, but the neighbour would then always sit at the cheap edge of it. So each neighbour's gateway fixes the flows
at those of *its own last plan*, which it is known to be able to meet.

The brief still carries the real limits, and only names the held areas. Had it carried the fixed ones, a neighbour's plan would have counted
as confirmed for other limits, and that neighbour could not have been held in the next run.

## Whether the plan stands

No worker can check the plan, so the gateway compares what it was made from with what this run uses: the bytes of the area's file and of
its scenario's patch, the horizon, and the ties in the open periods. It already kept those, for reports. An intraday plan was confirmed only from
its first open period on, so for a run that opens earlier periods the gateway goes back through the versions until they are covered.

The coordinator asks this *before* it gives up its negotiation, and the gateway checks again when it votes. To find out only at the vote would
have needed one message less. But a run that cannot hold the area would have thrown away its progress, and with it the chance that the solver returns in time.

## When a solver counts as down

| Sign | Rule | Why |
|---|---|---|
| No worker | The gateway has reported none for 3 s, on top of the 2 s after which it gives up on a worker. | Waiting longer would only help a worker that is restarting, and the next run takes that area in again anyway. |
| It keeps failing | Three failures in a row, which would otherwise refuse the run. | |
| It hangs, or is far too slow | One call takes longer than the run has left. The call is also over 3 s long, and five times as long as any of the quickest area's. | See below. |

A fixed share of the deadline was the obvious rule for lateness. But a scarce day with an area at 40 s a call is allowed 540 s of its 900, so
any share that leaves the others time would hold an area that is merely slow. Under the rule above, that area is safe until 40 s are left, and a solver that hangs
from the start is held at half of the deadline. **The price is that a hang is noticed late.** The coordinator cannot tell it from a long call.

If the run already has an agreement and is only looking for a cheaper one, it publishes that, and holds nobody.

If an area is down and cannot be held, the run waits as it would without the option, so that a worker's restart does not cost a day-ahead run. A run by hand is
refused once the area has had no worker for 30 s, because someone is waiting for the answer. A slot's run waits until its deadline.

## What was measured

Twelve areas of 300 to 800 units (seed 10001), three replicas and one worker an area, on eight cores of a busy machine. One run each.
A second checker accepted every result. Each held plan and its flows were identical to those before, and the held areas made no solver call.

| Run | Held | Seconds | Rounds |
|---|---|---|---|
| The first version | none | 5.0 | 21 |
| Just after one area's worker is killed, same data | 1 | 4.0 | 3 |
| Its neighbour loses a unit | 1 | 4.1 | 4 |
| A what-if with a tie out elsewhere | 1 | 7.9 | 16 |
| A second neighbour's worker is paused in mid-run, and the coordinator's leader is killed | 2 | 10.0 | 6 |
| Intraday, from period 12 | 2 | 1.5 | 6 |
| Both workers are back, same data | none | 1.3 | 1 |
| Then the lost unit is back too | none | 4.3 | 15 |

The last version cost 0.0004% more than the first, on the same data. With one area held it had cost 0.018% more.
A held version hands on the warm start of the last version in which every area took part, since its own has no real prices on the held ties.
That has [since changed](standing-votes.md#measurements) for warm runs.

With the same study and one area at 40 s a call, nobody was held in a cold run (54 s) or an intraday one (45 s) with a deadline of 900 s. With a
deadline of 30 s that area was held, and the run committed after 21 s. Small areas, a scarce day, two areas only and integer-only engines gave valid results too.

Under load, four clients submitted runs and what-ifs back to back to four areas with one worker each, while 28 workers and leaders were killed. Of 79 runs, 72 held one
or two areas. The second checker accepted all 78 results, and 65 held plans were compared with their predecessors. One what-if missed its 60 s deadline: its
jobs kept giving way to publishing runs, and it started again several times as workers died.

**A mistake that we made.** At first a held area had no pace, which counts as possibly slow. Of three areas, a slow one would then no longer have stood out
from the median. A held area now counts as quick.

## One dead worker held forty areas

On a busy machine with 60 areas, one dead worker had 40 healthy areas held. The first hold withdrew every call. Each worker then restarted its solver, asked for no job meanwhile, and seemed dead. Holding it withdrew more calls.

- **A worker that answers probes is present.** It answers none while its solver has never started, or cannot, so such an area is still held within seconds. A broken connection ends its presence at once. A paused worker is now missed after 4 s, not 2.
- **A brief names only the held areas among the area and its neighbours.** The brief names a worker's model and its jobs, so the others keep both. In the simulator an area that is no neighbour begins one call, where it began two.

A neighbour's call is still withdrawn, since its ties change. So is a call from a later round, which the new negotiation does not make. A cap on the number of held areas was not built: it would hide a cascade, and refuse a real outage of many areas.

## What is left

- An area with two or more ties that have a reactance cannot be held. The flows through it depend on its neighbours' plans.
- A horizon cannot be rolled while an area is held, because it has no plan for the new periods.
- Any change to the area's file, however harmless, stops it from being held. Only a worker could tell.
