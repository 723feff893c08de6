# The past is a record

**The problem.** Two things were inferred. A gateway guessed which plan its cut-off operator had followed. And after the latest version had run out,
the next run planned the hours that had passed, and continued from that invention. Seven bugs were open, and every repair had broken its opposite case.

## The fixes that failed

| Guess | What broke it | The repair | What that broke |
|---|---|---|---|
| The newest private plan was followed. | [It came too late](bugs/w414-an-outdated-plan-was-followed.md), or [could not be read](bugs/w419-an-unreadable-plan-was-followed.md). | It is followed if it is in force, and no agenda has come for 5 s, when it departs. | [Agendas come while the operator is told "cut off".](bugs/w621-two-meanings-of-cut-off.md) |
| The leader asks what the operator would ask. | [A stalled gateway](bugs/w639-a-stalled-gateway-counted-as-cut-off.md), and [slow links](bugs/w653-slow-links-counted-as-a-cut.md). | It also times its own reads. | [The questions betray a forecast](bugs/s652-inquiries-show-a-forecast.md), and [a follower can be cut off alone](bugs/w640-a-follower-that-alone-is-cut-off.md). |
| The last missed version was followed. | [Nobody could read it yet.](bugs/w465-a-returned-area-follows-its-version.md) | Join it to the older plan. | [A store charged in an outage](bugs/w537-charged-in-an-outage-before-a-return.md), and [a new one was emptied](bugs/w538-added-store-emptied-on-a-return.md). |
| A missed version gets the files of its time. | [It opens periods that the plan kept.](bugs/w370-reopened-periods.md) | Plan it again on the return. | [No hold without a worker.](bugs/h466-no-hold-while-a-version-awaits-its-plan.md) |
| Passed hours are planned, with stores capped. | [They may need a store](bugs/h348-passed-hours-that-need-a-store.md), and [a tail was forgotten](bugs/w363-followed-tail-forgotten.md). | A price for writing energy off, and the tail as a cap. | [Units](bugs/w447-units-after-a-followed-tail.md) and [charges](bugs/w486-a-tail-only-caps-a-level.md) were still invented, and to trust them [credited a charge in an outage](bugs/w539-charged-by-a-tail-in-an-outage.md). |

In each row two histories give the gateway the same input, and have different right answers. A leader cannot know what a person has read.

## The design

| Rule | Where |
|---|---|
| The record is the published plan, or the last that was adopted. Serving and continuing read it through one function. | `adoptedPlans` in `gateway/record.go` |
| An adoption is one conditional write. It and a vote take turns on one counter, so a vote never rests on a past that has changed. | `publish/adopted.go` |
| A plan can be adopted only until it first differs from the record. Later, the area plans again. | `gateway/adopt.go` |
| A missed version gets the last plan that was in force by its first open period. | `gateway/missed.go` |
| Periods after a version's end are kept and unscheduled. A plan holds its last state in them, and the rules of a gap apply at the first open period. | `coordinator/lapse.go`, `area/model/lapse.py` |

## Which plan a missed version gets

| Option | Verdict |
|---|---|
| The plan for the files of its time | It was the rule. It needs every change dated in the coordinator's time, a worker on the return, and every plan kept. The limit of 192 lost plans, and a failed plan took a version back to older files. |
| Always the vote's own | The simplest. But on its return an operator who follows the latest version would be sent back to a plan that it had replaced. |
| The last adoption before its decision | It needs the two clocks compared again. |
| Always the last adoption | A version of 10:00 would have a plan that was confirmed only from 14:00. |
| **The last adoption by its first open period** | Chosen. It needs no clock. An adoption hides all earlier ones from the same or a later period, so at most one plan a period is kept. |

Two corrections came from asking whether files can go back. A run that opens earlier periods keeps the plan of the version before. And a plan without a tail goes into no
missed version, since a later roll on the unheard vote would have to return to the vote's own. Splicing the two was rejected: it publishes a plan that nobody has confirmed.

## Unscheduled periods

| Option | Verdict |
|---|---|
| Start the horizon at the present period | Daily files, model files and the timetable all count from midnight, and it needs more data. |
| `null` in the flows and plans | It breaks every reader of `schedule.json`. |
| Zeros in the plans | Minimum times and every own solver's past are read from those rows. |
| **The last state held, and a list of the periods** | Chosen. Solvers are unchanged, and only the gap's reach had to move from period 0. |

An adopted tail ends at an outage of something that it uses. To end it at any outage was rejected: a spare unit's would discard a plan that the area went on following, and spend its lake twice.

A frozen tie keeps its tail's flows in those periods, because a restore and a later vote compare them. So plans and versions need not agree there.

The same path takes an area that has lost its plan, which [needed a third day's data](bugs/h328-a-lost-plan-needs-a-third-day.md).

## What it costs

- A cut-off operator has one more command to run. If nobody runs it, a missed version shows a unit running that the area's files had out.
- A reservoir's inflow during a lapse is not counted, as in any gap. Nor is what it gave meanwhile, which nobody planned.
- An area's vote writes one more key.

## The check

`TestEachVersionContinuesExactlyWhatWasAdopted` keeps the operator's own book, through rolls, lapses, cuts, failovers and restores.
On the old gateway, with an operator who adopts nothing, 60 of 100 seeds broke it. Five bugs were planted in the new one, and it or the story about an adoption beside a vote caught each.

## A missed version that reopens periods

The first of those two corrections was wrong. A day of faults broke *feasible* 20 times, and 18 were versions that opened period 0 or 1 with a plan that was
confirmed from period 4. It ran a unit in an outage, or missed the new demand in the periods that it had kept. Files that never go back and a plan that is valid in every open
period cannot both be had without a worker, and a worker may find no plan for periods that have passed. Validity won: such a version gets the older plan, and the record
stays as it is. The checks now allow older files only there, and compare each version with all earlier ones of its absence.

The other two were a vote from period 0, with a measurement at period 2, in versions that opened at period 2. That is the case below in which a plan stays in force.
A plan now [says from which periods it is valid](unfit-openings.md).

## A measurement that lay ahead of a new plan

A plan for new files stood in for any later first period, up to its first departure from the record. But a plan from period 0 does not
count a measurement at period 2, so `adopt --from-period 2` put 300 MW in force for a unit that was measured as off, and a hold published
the same. Both now ask whether a measurement lies between the two periods. At first a hold still kept a plan that was
already in force, since refusing all of those stopped a chain. It now [asks the plan](unfit-openings.md). Planning again for every later period would be simpler, but
an area that needs longer than a period would then never finish. Such a measurement can still cost the tail, which is known issue H1012.

A tail was lost in the same case. It was planned from the measurement that the run had gone back behind, and judged from the plan, which had not counted it. It is now planned without.
