# Shedding before levels, across the border

A run that may shed load for a final level negotiates twice more. That ended H208, W860 and W1023. [A later entry](a-safe-step-for-shedding.md) takes up what was left.

## The problem

[One area](shedding-before-levels.md) decides its shedding before its levels, at flows that have already been agreed. So it cannot help where the flows must change:

- A neighbour sheds load to refill the store ([H208](bugs/h208-store-cannot-be-refilled.md)).
- A neighbour sheds load while the store's poor outlet stands idle (W860).
- The poor outlet is at another bus, so using it changes the market flows (W1023).

H208 is wider than was recorded. A unit at 400 in the store's area raises the level's price to 1,600, and a neighbour that followed the advice and sheds at 1,000 then sheds 200 MWh.
On a cluster of three replicas that was published with a gap bound of 1.51, so nothing tells the dispatcher.

## The options

`python -m bench.shedding_across_borders 1000 1000` solves 1,000 scarce studies centrally under each rule. They have two areas, four periods, a lake, and no whole units.
Shedding costs 500 to 10,000, and three lakes in four have a second, poorer outlet. Nothing was tuned, and seeds 0 to 999 give much the same.

The yardstick for shedding is the cheapest schedule with free levels. That for the lake is the highest level that is worth its price with no more shed than that.
Together they are the rule "always twice", so **its zeros hold by definition.** The table is from before a level's price stopped being lowered for poor outlets,
so the command now gives up to a quarter more in the rows that shed.

| Rule | Sheds for a level | MWh so shed | Runs a dearer unit in place of shedding that no store could replace | Lake lower than need be | Negotiates again |
|---|---|---|---|---|---|
| One area alone, as before | 163 | 13,503 | 0 | 53 | 0 |
| `grid.json` states the lowest price of shedding, which caps the level's price | 109 | 2,682 | 0 | 94 | 0 |
| Shedding counts as dearer than any outlet's water | 0 | 0 | 91 | 50 | 0 |
| Always twice: levels free, then priced with shedding capped | 0 | 0 | 0 | 0 | 1,000 |
| Those two steps, if a level was missed | 85 | 9,314 | 0 | 0 | 410 |
| Those two steps, if an end price reaches the lowest price of shedding | 0 | 0 | 0 | 0 | 579 |
| **As built:** if an end price reaches 855, or some shedding costs less than 900 | 0 | 0 | 0 | 0 | 778 |

- **A stated ceiling** is the cheap fix, and mends all 29 cases among the 245 lakes with one outlet. With a second outlet it leaves 109 of 134, since no one price
  suits both outlets. It also has no right default: 900 is the old bug, and a low one [empties reservoirs](bugs/w350-windy-day-empties-a-reservoir.md).
- **Dearer shedding** breaks the promise that an area sheds whenever that is cheapest, and publishes a price that nobody stated.
- **"Only if a level gives way"** was the first guess for a trigger, and misses half of the cases. In H208's own test the store ends full, because the neighbour sheds enough.
- **"Only if an area sheds"** tells the coordinator who sheds.
- **Always twice** slows every intraday run, even in a grid without stores.

H208's study was also rehearsed with the real method, with each step imitated by changing the files:

| Step | Rounds | Shed, MWh | Final level | Cost | End price |
|---|---|---|---|---|---|
| One negotiation | 24 | 200 | 400 | 250,001 | 500 |
| Levels free | 27 | 0 | 0 | 99,999 | 250 |
| Levels priced, no shedding | 28 | 0 | 200 | 150,000 | 900 |

So the method solves both steps, and they give what arithmetic does. Each began from the version before, and all three take 79 rounds.

## What was built

The method has three steps, in `internal/method/steps.go` and `area/tasks/shedding_steps.py`. Each is a whole negotiation in the same `Run`, so rounds, checkpoints and held areas needed nothing new.

- **The caps travel in the areas' states.** The last step starts each area from the state of its plan with free levels, and every later state carries them. No gateway changed. If one has lost that state, the run goes back a step.
- **The first agreement is kept as a checkpoint.** It is published, with no bound and a note, if a later step fails, an area's workers go down, or only the reserve of time is left.
- **Prices come from the problem without caps.** The design had the plan record its caps, for the validator and `check --prices`. But a tight cap prices a shed MWh at its poorest water, which was 5,879 where shedding
  cost 1,000, and no outside checker knows of caps. So appraisals go to the ordinary solver, and nothing is stored. The loss is that an integer-only engine states no price if it would choose other units without its caps.
- **The bound is the last step's.** It says nothing of a schedule that sheds more. That can be cheaper, since a store's energy lowers the cap even where a unit then takes its place.
- **A program for a pglib-uc file** cannot be told a cap. It gets the demand less the cap, and no price of shedding.
- A level's price is no longer lowered for poor outlets, and PyPSA's outlets are no longer listed.

## When to take the steps

| Trigger | Verdict |
|---|---|
| `grid.json` states the lowest price of shedding | Either it rejects files that load today, or its default slows every update. |
| The first step counts all shedding at 900 or more | That agreement then runs a unit at 700 in place of shedding at 500, and only a wide gap would show it. Many ordinary updates have one. Not built. |
| An area says that its plan sheds | Exact, and the simplest. It tells the coordinator who sheds. |
| Each area says whether it has levels, and whether its shedding costs under 900. Otherwise its prices decide. | Chosen. Both facts come from its files alone. |

The second fact is one bit of a cost. The figure is fixed, since a coordinator that could name it would find the price by bisection. So a study in yen, or in thousands, takes the steps in every update if it has stores and priced shedding.

Pricing's own prices are not enough. With whole units an area may shed a few MW in place of a start, while the relaxation sees no scarcity. So the end prices count too.

**The one-area rule could not be deleted.** Behind a congested line, an area sheds while its end prices are 30. The coordinator sees whether it takes further steps, so any trigger that catches this case tells it that
somebody sheds. Such a case can only be mended at the agreed flows. So the area still takes the same two steps alone, as a standing plan must anyway, and the built-in format now does too. What needs a neighbour's store stays open (W1201).

## Results

`python -m bench.shedding_rehearsed 2000 COUNT KIND` rehearses scarce updates of three areas, and solves them centrally with no final level. Each kind adds to the one before. Seeds 0 to 11 served for development.
"Before" is 01ec76e4. A difference counts from 2 MWh. The runs were made before the shares of time below were added.

| Kind | Studies | Shed for a level, before | MWh | After | Rounds before | After |
|---|---|---|---|---|---|---|
| Whole units | 20 | 7 | 1,202 | 0 | 790 | 1,785 |
| Congestion | 12 | 4 | 738 | 0 | 1,646 | 2,734 |
| Loop flows | 12 | 6 | 1,038 | 0 | 1,889 | 4,820 |

Every schedule and price was valid, every run had a bound, and no store was lower than need be. Seven runs shed less than the central solve with free levels, by up to 35 MWh. Five did before, by up to 4 MWh.

Twelve updates of generated ordinary days had four areas, stores, and shedding at 900. Eleven negotiated once. In the other, the old flows were kept by shedding 6 MWh, and the steps then found flows that shed 0.03 MWh, in 68 rounds against 4.
Two days with priced shortages took 32 rounds each for all three steps.

## What failed

- **The step with free levels obeyed `--improve-for 0`.** Beside an engine it ended on the base version's flows, 157,000 from its bound, and its caps allowed all 200 MWh. It now ignores the user's limits and those flows.
- **A room of 0.2 MW on every cap** was always used, even where the step before had shed a kW. It is now 0.1 MW, and no more than the cap itself.
- **Beside an area at 40 s a call,** the second step searched for 340 s, and the third had not converged by the deadline. The first two now stop at a share of the time. That mended one of two such studies.

## What stands in the way

**Three negotiations may not fit.** In the other study the first step took 396 s and the second 394 s, of 900 s, and neither share of time cut them short. It published the first agreement, which shed 148 MWh, with its note. So did two runs with time for 60 rounds.
Running the second step beside the first would save a third, but only where it is known at the start that both are needed.

An own program or class has no call by which to cap its shedding or free its levels (W1200).

## Tests

`tests/negotiation/test_final_levels.py` and `test_shedding_first.py` have the cases and their opposites: a unit at 500 does refill the store, a neighbour still sheds in place of a dearer unit, and a windy day empties no reservoir.
`internal/method/steps_test.go` has deadlines, lost states and held areas. `tests/cluster/test_shedding_steps.py` kills both leaders in the last step, and `tests/privacy/test_shedding_steps.py` checks what an area says.
