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
