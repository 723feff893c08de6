# One rule for frozen plans

This is the design of protocol 6. [The record](the-record.md) has since replaced "What is followed" and "Which plan a missed version gets".

**The problem.** Independent tests had versions commit a unit during its booked outage, 100 MW on a tie that was out, and a step of 90 MW
against a ramp limit of 20. "May this frozen plan be published?" was answered in five places, and each left some check to another.

## The design

| Rule | Where |
|---|---|
| A confirmed plan is stored whole, for one set of files, and never changed. | `StandingPlan` in `records.proto`. `gateway/confirmed.go` is the only way to reuse one. |
| One pure function says whether its public part covers a run. | `frozen.Covers`, asked by the leader, a held area's gateway and the deciding write. |
| Every version's flows are checked against the grid. | `frozen.CheckFlows`. It allows a negotiation 0.5 MW. A frozen flow, which no end validates again, is allowed only rounding. |
| A version's plan never changes, and keeps the published past. | `frozen.Published`, and `gateway/missed.go`. |

## Two pasts

An area that is cut off may do otherwise than published, in periods that later versions keep.

| Option | Verdict |
|---|---|
| Publish the private plan whole | This was KW1. Kept periods change. |
| State a starting state, as `initial` does | Every kind of solver would need a second way to start. An own solver's state is its whole past. |
| **State the kept periods that differ** | Chosen. The gateway converts between the two forms without knowing any model, so workers and connectors are unchanged. |

`check` compares the published pasts, and judges the open periods from the followed one. An absence in which no version commits leaves no trace in a schedule.
So it allows a statement in any area that gives standing votes, and cannot tell whether that area really was cut off.

## What is followed

Seven bugs, W414 to W420, came from working this out afterwards. Now a new plan's fate is recorded as time passes, in `gateway/inforce.go`, and is final once it *departs*
from the plan before. If the area is then cut off and its gateway can serve that plan, it is followed. Otherwise it is outdated. Serving, holding and continuing read only that record.

| Option | Verdict |
|---|---|
| Every private plan | Any forecast would rewrite the starting state of the next intraday run. |
| Whatever a client has been served | A read would be a write, and a monitor's poll would change the next schedule. A plan fetched before the cut would need the same rule about time anyway. |
| **What was in force when it departed** | Chosen. |

Without times, or before the horizon has begun, no clock says when a plan departs. It is then followed as soon as it is in force. If the whole gateway is down while the area is cut off,
the record stays as it was.

## Which plan a missed version gets

No message passes during an absence, so only time can order a change and a commit.

| Option | Verdict |
|---|---|
| Always the vote's own | It needs no time, but publishes units that were known to be out. |
| Always the newest | This was W69. |
| By the first open period | Every run of a study that is not run by the clock may have the same. |
| Not known, after any replan | It gives up plans that can be known. |
| **Both in the coordinator's time** | Chosen. Agendas carry that time, and the gateway's leader carries it on by measuring intervals. |

A leader that is elected while the area is cut off has heard no agenda. It guesses from [its group's clocks](bugs/w616-slow-clock-invents-a-past.md) and the offset at the vote, and corrects its dates on the return,
before any version gets a plan. If it is replaced before then, its guess stands.

## What it costs

- A gateway that is restored loses the plans of the versions that it had missed, unless they are archived.
- An intraday vote reads and unpacks the base plan once more. A run's first order takes an area with a standing vote four more reads.
- The first run after a return waits for a replan that is under way.
- The nodes' protocol is 6, and the stores' format 7.

## A new plan beside a removed tie

Chain 1022 found H1750, and needed none of its faults for that. A removed tie stays, closed, while a version keeps a period in which it was used, and a roll may drop a
closed tie. But a plan for new files is made with the ties' limits set to the frozen flows, so there the tie looked open. The held roll was refused for "other files".
`frozen.Covers` now asks whether it is closed in the periods that the roll keeps, and in the last. To look up the vote's own ties instead would have needed the same
change in each caller.

Chain 180251 found H1752, which stays open. A unit with a minimum down time of seven periods was booked out for one. The new plan stopped it as the outage began, and the
tail then lacked 9.6 MW one period before it had rested. A stop one period sooner might serve, but an area plans only its last twelve hours together with the tail, so it
revoked its vote. That is safe, and as documented. The judge's rival had ignored the outage altogether. It must now also meet the tail from where the outage leaves the unit.
