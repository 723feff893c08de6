# Outages, and the hours that have passed

**The problem.** One script was run against the code before and after, on a real cluster with three replicas in each group.
The study was generated with 4 areas of 40 to 60 units, 6 ties, 24 periods and seed 1.

| Step | Before | After |
|---|---|---|
| A run from period 9 follows one under `tie-outage` | 1,200 MW on the tripped tie, in silence | The same, with a warning that names the scenario |
| `outage TIE --from 10`, with 1,100 MW on it and a ramp of 522 MW | Not possible | 0 MW from period 10, with a coordinator replica killed in between |
| `outage UNIT --from 8`, then `--from 20 --until 22` | The broken unit ran at up to 139 MW | Off from period 8 |
| A plain run, ten hours into the horizon, after demand was revised by 2% | Past flows moved by 104 MW | They did not move |
| A tie is removed, also from `tie_bus`, and an intraday run follows | "The files are unusable" | Committed, with the tie's past kept |

The options below were weighed by their consequences. None was a matter of speed, so only the chosen ones were built.

## Where an outage lives

**A tie's** is in the coordinator's record of the grid, beside the ties and not in their limits. Writing zeros into the limits
would be undone by the next `load` or by a scenario, and could not reach beyond the horizon. A record of its own would need its
own rule for runs that are overtaken. As part of the grid it gets the grid's rule for nothing. It is applied last, after the
scenario's patch and after the grid has been placed in time.

**A unit's** stays in the area's file at the gateway, which already has revisions, conditional writes and a copy for each run.
Turning each entry into a list was the first plan, and it was not enough: any later file or scenario with an `outages` key would
still replace the list. Merging the lists instead would leave no way to move a date in a file. So the command's outages have a key
of their own, `recorded_outages`, which a new file never replaces.

An outage by period used to be dropped when the file's `start` changed. Turning it into times needs the length of a period, which
a gateway does not know before the first version. So the outage now records the `start` that it was counted from.

## What `--over` ends

Ending every outage would let a repair cancel next month's maintenance. Asking which one is meant would break the plain form of
the command. It ends those that are under way or have no end, and all the others only if there are none such. So giving it twice
does cancel the maintenance. The command prints what is left each time.

## A tie that trips

Closing a tie is not enough, because its ramp then forbids every schedule. Always lifting the ramp is simplest, but a booked
switch-off would then jump from full load, which the ramp exists to prevent. The coordinator knows the tie's last flow, so it
follows the flows that the tie can reach, and lifts the ramp for one period only if zero is out of reach. It allows for the 0.25 MW
by which an area's own figure may differ. The areas needed no change.

The limit of this rule is that it looks at the tie alone. If the tie could ramp down in time but an area cannot do without the
power meanwhile, the run is refused.

## The hours that have passed

A plain run could be refused, or be given the right first period. We give it the period, because a dispatcher who types `run` at
10:20 means the rest of the day. The coordinator chooses it, so every client gets the same behaviour.

The timetable keeps whatever has begun by a slot's deadline. That was the first idea here too, but a deadline by hand can be
generous, and `--deadline 24h` would then freeze a day that has not happened. So the run keeps what has begun at submission, and
its deadline is cut to the end of its first open period. The existing rule for deadlines then ensures that it never publishes a
period that is over.

## A plan with another past

The gateway compared only the answer's table with the agreed flows, and that table has only the open periods. It now also reads
the flows of the plan that it is about to store, over the whole horizon. Sending the kept periods in the answer would have checked
what the worker says about its plan, and not the plan.

## A test that passed by luck

Loading the grid gained one read, which shifted the simulator's random delays, and
`TestAFirstSlotIsRefusedWhenAnotherRunGivesItAPast` failed. Its run by hand was meant to commit before the slot's, but started only
20 ms earlier. With other seeds the story failed 41 times in 200 on the code from before this work. It now makes the order certain,
and also checks the reason for the refusal. It passed with 200 seeds, and failed with all 200 once the check was removed.
