# A plan says from which periods it cannot be followed

**The problem.** A plan from period 0 does not count a measurement at period 2. It was frozen for held and absent areas in runs from period 2, with 100 MW from
a unit that could give 10. A day of faults broke *feasible* twice for that. Whoever freezes a plan has no worker to ask.

| Option | Verdict |
|---|---|
| No vote while a measurement lies ahead | It refuses every run of the absence, though the plan was valid in all but two. |
| A last period, which the gateway takes from the measurement's time | It needs no worker. But it refuses for good, even if the measurement agrees with the plan or the unit rejoins it a period later. |
| A plan for each measurement ahead | It would refuse least. But it needs a search for each, which may fail at frozen flows, and an operator must know which one to follow. |
| **The validator judges the plan from each later period, and the plan lists the failures** | Chosen. The list travels with the plan, so holds, tails, new plans and missed versions read the same one, and the vote repeats it. |

A worker does this only while a measurement lies ahead, which a run by the clock does not meet unless one is dated ahead. After each measurement it stops at the
first valid period. A store that is off its plan never has one, so it costs a validation for each remaining period and each plan.

It replaces the hold's own comparison of times, which spared any plan that was in force, and refused a new plan even if the measurement agreed with it.

**The other direction.** A run from period 2 counts that measurement, so its plan has a step there. Its vote still covered the periods that it kept, because those had been confirmed on the
same files. Now it does not if a measurement lies between, and neither does a hold without a vote. That goes by time alone, so it also refuses where the step is harmless.

**Late outages** need nothing more. One in a plan's open periods is obeyed by it. One in its kept periods came with new files, on which no earlier period was confirmed.

**What it costs.** The coordinator learns those periods, and so that something was measured. Plans that an earlier release stored have no list.

## Tried by somebody else

**The list itself held.** For 200 random units and measurements, with and without times, it was compared with arithmetic on ramps and minimum times. 126 had unfit periods.
Three lists were longer, each where the plan's reserve was out of reach, which that arithmetic had left out.

**The other direction did not.** It asked the gateway's record of measurements, and four kinds of run got a plan that cannot be followed. Each case has a unit at 300 MW that is measured as off at period 2.

| Case | What was published or adopted |
|---|---|
| Runs from 0 and 3, then a hold without a vote from 2 | 300 MW in period 2. The list was in the first plan, and the hold read only the second. |
| The measurement is a scenario's. Runs from 0 and 2, then a hold from 1 | A drop from 300 MW to 0. The gateway records no scenario's measurement, so a vote covered those periods too. |
| The same after four later measurements, without a scenario | The same drop. The gateway had dropped it, and the plans had not. |
| An adoption from 2 of the scenario's plan | 300 MW throughout. |

| Option | Verdict |
|---|---|
| Have the gateway read a patch's measurements too | It copies more of the worker's rules, and misses the dropped ones. |
| Have the worker list the earlier periods as unfit too | Nearly every plan of a real day would get a list, and earlier plans have none. |
| Go by the plan's `openings` | It would refuse least. But a plan without a step could then be frozen behind its measurement, and the list for the periods between is in an older plan. |
| **Read from the plan which measurements it has counted** | Chosen. They are in its `initial` already. Holds and votes no longer ask the gateway's record. |

A hold that reopens periods now also reads the list of the version that confirmed them. An adoption plans again if its first period is on the list.

## The fault check

One day of faults broke *survives* twice on these refusals, and its record was lost. Such a refusal is right if the plan really cannot be followed: a run must start from the measurement,
every area must have confirmed feasibility, and an absent one cannot be asked. So the check now works that out from the measurements that clients sent and the limits in the file, and never reads the list.
It cannot see a tail, so for a roll it also accepts a unit that has not rejoined its plan by the horizon's end.

The next day of faults had no such refusal, so those two remain unjudged. But its 716 plans let the check be compared with the lists, at 2,847 openings:

| The check | Both say unfit | Only the check | Only the list |
|---|---|---|---|
| Any measurement up to the run's end may count, and the tail excuses any run | 27 | 306 | 0 |
| Only those of the file that the run used | 27 | 276 | 0 |
| **And the tail excuses only a roll** | 27 | 1 | 0 |

The one that is left is a measurement which the gateway had dropped for four later ones before any run counted it.
The last step showed H1741. A vote has one list for both its horizons, so a tail that is unfit also refuses a run that does not roll. Two lists would change the border's messages.
