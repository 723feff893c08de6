# A safe step for shedding

[The steps](shedding-across-borders.md) left three wrong answers. W1200 is fixed, and W1201 and W1300 are narrower.

## One design for all three

These were weighed on paper. None removes all three.

| Design | Why not |
|---|---|
| Levels free, or cheap, in the first negotiation. Go on if a level is missed. | Two negotiations in place of three, and the first never sheds for a level. But it empties stores wherever power is dear, so a hurried update would be wrong even in a grid that cannot shed. |
| Shedding always dear in the first negotiation | It overrides the stated price behind lines and in place of a start, at low end prices, so no later step would mend that. The gap bound would be false. |
| An area says that its plan sheds | Exact and quick, but shed load must stay in the area. |
| Every area with lines always asks for the steps | Exact and private, but every ordinary update of a real grid would negotiate three times. |

The last two show what stands in W1201's way. If nothing that the coordinator sees depends on shedding behind a line, a day without any costs as much as a day with it.

## What was built

- **The first step ends with its pricing** if that shows scarcity. So there is no unsafe agreement to fall back on, and one closing is saved.
- **A safe step,** with shedding dearer by ten times a level's usual price. It comes first if time is short, and otherwise only if a later step fails or is late.
  An area that goes down before any agreement is waited for, held or has the run refused, as in any run.
- **Three times the typical price starts the steps** for an area with lines, or whose price of shedding is not known. Only end prices count, except for an engine.
- **A program or class is capped by its exports** (`engines/own/held_exports.py`). If its plan sheds too much, it is asked again with its exports lower by that much. No engine need change.
  It cannot be made to run a unit that is dearer than its shedding, so a store may end lower than it could.

## Results

`python -m bench.shedding_rehearsed 3000 10 whole --rounds 45` uses fresh seeds, against central solves. Seeds 100 to 107 served for development.

| | Shed for a level | MWh | Shed less than the prices ask | Refused | No bound |
|---|---|---|---|---|---|
| Before | 7 | 948 | 0 | 0 | 8 |
| After | 0 | 0 | 4 | 0 | 9 |

With time enough, none of those ten and none of five congested studies shed for a level, and all had a bound. The development seeds took 639 rounds, against 687.
**With time for only 30 rounds, 3 of those 8 were refused, against 1.** The safe step's pricing may take longer, as its prices can have further to climb.
None of seven ordinary updates with lines, stores and shedding at 5,000 took the steps. Each bug's own case was also run on real processes, and shed nothing.

## What failed

- **The safe step always first** took 940 rounds on the development seeds, and 1,156 when the later steps started from its prices.
- **Multipliers at three times the typical price** started the steps in one of five ordinary updates, whose highest end price was 55.
- **Counting on a slow area's pace** to decide on the safe step failed where an area fell silent, since that makes it look slow. The time to the first agreement with free levels is used.

## What is left

Where only the finished plans show scarcity, the first agreement exists, and is published if no second can be reached (W1300). A pocket that little of an import reaches shows in no price (W1201).

## Scarcity hid behind the typical price

A run forgets the typical price that it inherits if the areas quote a very different one. So where most open periods were scarce, the typical price became the price of shedding,
and no price was three times that. A program with a twin then shed 200 MWh to refill a neighbour's store, with time to spare. The steps now go by the lower of the run's and the base version's typical price.
An own format whose shedding costs less than three times even that is still missed (W1633). Having it always ask for the steps would triple every update beside a slow engine, and it does not state its price.
