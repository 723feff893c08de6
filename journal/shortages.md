# Priced shortages

**The problem.** One area that lacked 50 MW for an hour stopped the run for all twelve, because no plan could
leave demand unserved. The refusal then listed every tie with its periods. An area's file may now put
[a price](../docs/formats.md#priced-shortages) on shedding load, and another on holding less reserve.

The figures here were measured on a busy machine, with the method as it was before it began with a whole plan.

## How a shortage enters the solvers

| Option | |
|---|---|
| A made-up thermal unit with a high cost | It needs no change to a solver, and the earlier trials did this. But a unit sits at one bus, has one maximum for all periods, and can hold reserve. Shedding must be spread over the buses, and is limited by each period's demand. Not built. |
| The existing shortfall, at the file's price | That shortfall makes every call answerable. It works in both directions, has no limit, and is reported to the coordinator. Each of those is wrong here. Not built. |
| **A linear component, `Relief`** | It covers demand or reserve, up to a limit in each period, at a price. Each solver implements that one form, and `area/build.py` lists the two that exist. |

In the column solver a relief has one entry, in the row of the balance or of the reserve. The shift factors
already take the loads as their reference, so shedding in proportion to the loads adds nothing to any line's row.
The random areas on which the two solvers are compared now have reliefs too. The validator shares none of this,
and checks the two series from the file. A component at one bus, or one that stores energy, would not fit this form.

The proof that no agreement exists ignores costs, so it must set the price of a relief to zero too.

## The price of a shortfall must stay above every shedding price

An area may always report a shortfall, at a penalty of 3,000 times its typical price or more. It was clear that this
must stay above the area's own shedding price, and it is at least ten times that.

**We had missed the neighbours.** An area without a shedding price cannot know another's. Where that was higher than
its penalty, it sold power that it did not have. The remedy is that its penalty is also at least three times the highest
multiplier of the relaxation. These are rehearsals in which one area is short, and only that area has a price.
Ordinary power costs about 30.

| Study | Shedding price | Before | After |
|---|---|---|---|
| Two areas, one unit each | 10,000 | 43 rounds, `gap_bound` 0.002% | the same |
| | 100,000 | 205 rounds, 26% | 49 rounds, 0.002% |
| | 1,000,000 | 161 rounds, 94% | 91 rounds, under 0.001% |
| | 100,000,000 | given up after 1,746 rounds | 350 rounds, under 0.001% |
| Six areas of 100 to 140 units, two seeds | 10,000 | 62 and 65 rounds, 0.008% and 0.015% | the same |
| | 1,000,000 | both given up after 25 s of processor time | 89 and 108 rounds, under 0.001% |

The multipliers of a task with fixed units do not count. Under a commitment that is short they rise to the penalty,
whatever it is, so the two would drive each other up without end. That is reasoning, and was not tried.
Two shortages without prices were refused in 15 and 14 rounds, both before and after.

## What a priced shortage day costs

`python -m bench suite priced-shortage --size full --seeds reporting --count 20`, with a second checker of every result:

| | Refused | Seconds, median and worst | Rounds | `gap_bound` as a share of the cost |
|---|---|---|---|---|
| 20 rehearsals | 0 | 17, 37 | 67, 145 | 0.022%, 0.087% |
| The worst of those by `gap_bound`, on a replicated cluster with six workers an area | 0 | 17 | 104 | 0.087% |

**Our first such day hardly shed load.** Three areas in four had a price for reserve. In the one full-size study that we looked at,
giving up reserve covered the whole shortage. Now about half of the studies put no price on reserve.

**What is still weak.**

- With six areas of 100 to 140 units, on that first kind of day, the worst `gap_bound` of six studies was 0.28%. We guessed that the dive
  rounds a unit down and sheds load, where a shortfall would have made it try rounding up. Making it try changed the cost of
  one study in five, by 0.0004%, so that was not kept.
- In the cluster run two areas shed thousands of MW, and four more shed between 0.9 and 24 MW. Such amounts are within the
  gap, but to an operator any shedding is an event. We did not find out whether other flows would have avoided them.

## Who is told

The gateway reads the two series from the plan that it is asked to commit to. It stores a summary in its list of answered runs
before it votes, so no version commits a shortage that the list lacks. That costs a write and a second reading of the plan, and only when there is
a shortage. The warning of `tieline run` goes to standard error, because the report on standard output is public.

No message to the coordinator gained a field, and a priced shortage does not set `Answer.shortfall`. The privacy tests search the recorded
border and the other parties' disks for the amounts. The multipliers do rise to about the shedding price, as they rise to
the marginal cost on any day. They must, or the neighbours would not know what their help is worth.

A refusal now names up to three areas and three ties, and counts any more. An area's operator still sees only that no flows were found.
