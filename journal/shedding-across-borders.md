# Shedding before levels, across the border

**Nothing here is built.** H208, W860 and W1023 are open. This entry has the options, their numbers, and the design to build.

## The problem

[One area](shedding-before-levels.md) decides its shedding before its levels, at flows that have already been agreed. So it cannot help where the flows must change:

- A neighbour sheds load to refill the store ([H208](bugs/h208-store-cannot-be-refilled.md)).
- A neighbour sheds load while the store's poor outlet stands idle (W860).
- The poor outlet is at another bus, so using it changes the market flows (W1023).

H208 is wider than was recorded. A unit at 400 in the store's area raises the level's price to 1,600, and a neighbour that followed the advice and sheds at 1,000 then sheds 200 MWh.
On a cluster of three replicas that was published with a gap bound of 1.51, so nothing tells the dispatcher. The advice in the known issue now names that unit.

## The options

`python -m bench.shedding_across_borders 1000 1000` solves 1,000 scarce studies centrally under each rule. They have two areas, four periods, a lake, and no whole units.
Shedding costs 500 to 10,000, and three lakes in four have a second, poorer outlet. Nothing was tuned, and seeds 0 to 999 give much the same.

The yardstick for shedding is the cheapest schedule with free levels. That for the lake is the highest level that is worth its price with no more shed than that.
Together they are the rule "always twice", so **its zeros hold by definition.**

| Rule | Sheds for a level | MWh so shed | Runs a dearer unit in place of shedding that no store could replace | Lake lower than need be | Negotiates again |
|---|---|---|---|---|---|
| Today | 163 | 13,503 | 0 | 53 | 0 |
| `grid.json` states the lowest price of shedding, which caps the level's price | 109 | 2,682 | 0 | 94 | 0 |
| Shedding counts as dearer than any outlet's water | 0 | 0 | 91 | 50 | 0 |
| Always twice: levels free, then priced with shedding capped | 0 | 0 | 0 | 0 | 1,000 |
| Those two steps, if a level was missed | 85 | 9,314 | 0 | 0 | 410 |
| Those two steps, if an end price reaches the lowest price of shedding | 0 | 0 | 0 | 0 | 579 |

- **A stated ceiling** is the cheap fix, and mends all 29 cases among the 245 lakes with one outlet. With a second outlet it leaves 109 of 134, since no one price
  suits both outlets. It also has no right default: 900 is today's bug, and a low one [empties reservoirs](bugs/w350-windy-day-empties-a-reservoir.md).
- **Dearer shedding** breaks the promise that an area sheds whenever that is cheapest, and publishes a price that nobody stated.
- **"Only if a level gives way"** was the first guess for a trigger, and misses half of the cases. In H208's own test the store ends full, because the neighbour sheds enough.
- **"Only if an area sheds"** tells the coordinator who sheds.
- **Always twice** slows every intraday run, even in a grid without stores.

H208's study was also rehearsed with the real method, with each step imitated by changing the files:

| Step | Rounds | Shed, MWh | Final level | Cost | End price |
|---|---|---|---|---|---|
| Today | 24 | 200 | 400 | 250,001 | 500 |
| Levels free | 27 | 0 | 0 | 99,999 | 250 |
| Levels priced, no shedding | 28 | 0 | 200 | 150,000 | 900 |

So the method solves both steps, and they give what arithmetic does. Each began from the version before, and all three take 79 rounds.

## The design to build

Build the last rule of the table. It is the one-area rule, moved into the negotiation.

1. `grid.json` may state `least_shedding_price`. Each area checks at `load`, privately, that its own price is no lower, and the error gives the line to add.
   Too low a figure only costs time, so it need reveal nobody's price. Without it the figure is 0, which is right and safe.
2. A run that continues a version negotiates as today. If no end price reaches that figure, it publishes. The trigger uses only what is public, and a null price counts as reaching it.
3. Otherwise it negotiates with free levels. Each area keeps its shedding of that agreement, by series and period.
4. It negotiates once more with the levels priced, and each area capped at what it kept. The coordinator names that state, and never sees the cap.
5. The plan records its caps, so that the validator, the bound, `check --prices` and a later run's keeping all judge the same problem.

That deletes `engines/shedding_first.py`, the responder's correction of the residual, and the lowering of the price for poorer outlets in `stored_price`.

**The old bound and prices cannot be kept,** as they are in one area. In 303 studies the last schedule is over 0.5% above the first negotiation's optimum, and in 310 an end price moves by over 5%.
Both must come from the last negotiation. The bound then says how near the schedule is to the best one with those caps.

## What must be settled first

- **The default is slow.** With 0, every intraday run of a grid that states nothing negotiates three times. A default of 900 avoids that, but rejects at `load` a file with cheaper shedding that loads today.
  Either breaks something that is promised. The second, with an upgrade step, harms fewer users.
- **An engine cannot be capped.** Only PyPSA and model files have `cap_series`. The built-in format needs it, and programs and classes need a new optional call. An engine without it would still shed.
- **A deadline may end between the steps.** The first agreement is valid but may shed, and the second drains the lakes. Only the first or the last may be published, and the first must then say so.
- **The trigger was tried only on linear areas with one bus.** With whole units or congestion inside an area, it may shed while its end prices are lower.
- **The rule can cost more.** With a unit at 700, a neighbour that sheds at 500 and a full store, today's run sheds 400 MWh and costs 490,000. Free levels shed 200 MWh. With that cap the unit runs
  and the store stays full, for 530,000 by arithmetic. The manual should say that a store's energy lowers the cap even where a unit then takes its place.
- Caps must outlast a failover, or the run must go back to step 3. Held areas and standing votes keep their plans, and so their shedding.

## Tests

`tests/negotiation/test_final_levels.py` has the expected failures of H208, and the opposite cases that a fix must keep: a unit at 500 does refill the store,
a neighbour still sheds in place of a dearer unit that serves load, and a windy day empties no reservoir.
