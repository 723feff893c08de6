# Scouting: going round the holes in an area's reach

## The problem

Tiny studies shed load needlessly ([W17](bugs/w17-engines-stop-too-soon.md)), and with a twin in every area they were far too dear ([W381](bugs/w381-twins-in-every-area.md)) or refused ([H383](bugs/h383-twins-refuse-a-feasible-hour.md)).
An area of two large units can give only a few narrow ranges of net export. A relaxation does not show those, and the pump forgets each miss and raises its premium until somebody sheds load.

## The design

An area that decides all its units afresh under a premium returns the nearest plan that is worth that premium. So each miss shows a hole on both sides of the target, in all periods at once.
The coordinator keeps the holes, and looks for flows outside them. No new message is needed, and it works alike for quick areas, slow ones, engines and twins.

Traces of seeds 5000 to 5277 of `tests/differential/lumpy.py` led to these rules. They were not measured one by one.

| What a trace showed | Rule |
|---|---|
| With losses, the same edge appeared at another net export in each round. | A reach includes the area's share of the losses. |
| An area missed by 0.1 MW, then 0.2 MW, and took ten rounds to start a unit. | A hole has a least width, which each attempt draws. |
| An area preferred a surplus of 0.15 MW to shedding load, and was sent there again and again. | A plan with a shortfall is in a hole. |
| High premiums found schedules without shedding, but with dear units. | Premiums are drawn from 0.1 to 8 usual prices, so that a dear unit can be a hole too. |
| Each attempt spent a slow area's calls on the same holes. | Two attempts in three begin with the run's chart. |
| Beside a tie without a limit, the targets doubled up to 8,000 MW. | No area is sought beyond three times the largest trade. |
| Where load must be shed, a higher premium began again at the relaxation's flows. | It begins at the flows that were least out of reach. |
| HiGHS made the calls of areas with twenty units several times as long. | It decides afresh only up to 100 units times periods, and then without a dive before it. |

Scouting has its own count of attempts, so moves and trades keep the patience and the seeds that they had.

## Unseen seeds

Seeds 7000 to 7999 of the trial `costs` were rehearsed with default options: a quarter each with quick areas, a slow one, an engine and a twin, and a third of them scarce.
To save processor time, a rehearsal was ended once matching plans were within 0.1% of the central optimum, or within 1% without shedding. About 96% were, so what those would have published was not audited.
A rehearsal has a worker for each of six attempts. A cluster with fewer makes fewer attempts: see [W471](bugs/w471-an-engine-beside-a-twin.md).

| | [Before](when-to-stop.md#unseen-seeds), of 394 others | Now, of 1,000 | Target |
|---|---|---|---|
| Shed load needlessly | 4 | 2 | None: **missed** |
| Over 5% too dear, all with `wide_gap` | 6 | 4 | 10 |
| Refused | 1 | 2 | 1: **missed** |

All six that failed have an engine or a slow area. Four of them, with calls of 40 s, were run without these changes too, and ended the same: 7302 and 7701 are refused,
7914 is 5% too dear, and 7774 is published at 821 s for three times the optimum. Seed 7161 is 19% too dear, and 7570 5%.

Of 37 linear studies from seed 4000, none was dearer when warm. One beside a slow area was dearer under a wider limit, by 2% of the value traded, so that target is still **missed.**

## What it costs

A doubtful run takes more processor time, and more often its whole time for improving. Three tests with areas of twenty units took 17 to 52 s, instead of 6 to 15 s.
That was before a marginal cost that only repeats a premium ceased to count as a spike. Areas are also asked at more flows, so more of their units' prices appear among the multipliers.

Twelve full-size areas with one at 40 s had their first agreements after 191 to 567 s on two scarce and two solar days. The latest was rehearsed to its end, and published at 722 s.
