# A safe step for shedding

[The steps](shedding-across-borders.md) left three wrong answers. W1200 was fixed, and W1201 and W1300 narrowed. The last sections end those two, and W1633.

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

## An engine's price is stated (W1633)

An engine that sheds at 500 and one that runs a unit at 500 give the same answers, and only the first must not refill a store. So its file states `least_shedding_price`, and the area then follows
the rule of every other format. An unstated price counts as 0, as a model file's unknown one already did: the run is right, and slower. `load` and `validate` say so.

| Option | Verdict |
|---|---|
| Reject a file without the price | Right, but it stops an area for a fact that only saves time. |
| Take the twin's price | A twin may be approximate, and not every engine has one. |
| Have the engine cost a plan with one more MW shed | That plan is invalid, so no engine need cost it. For the same reason the statement is not checked. |

Two ordinary updates of two areas took 11 and 28 rounds with the price stated, and 48 and 55 without. A file that lists no `shedding`, as none of 01ec76e4 does, runs as before.

## The first agreement is no fallback (W1300)

A run that suspected its first agreement still published it when time ran out, or a solver went down. That made the deadline a reason to publish. Now the only agreement to fall back on is the safe step's.
The same went for a step with free levels that had not converged: its caps could allow any shedding, so it now gives way to the safe step. Both cases' note is deleted.

With a second a round, the pocket that shed 20 MWh at deadlines of 22 to 40 s is refused at 22 and 30 s, and sheds nothing at 40 s. The same grid with less demand is published at 22 s.
**The cost:** the suspicion is a guess from prices, so a hurried run with high prices may be refused although its first agreement shed nothing.
That was 1 of 19 fresh congested updates with time for 40 rounds (`python -m bench.shedding_rehearsed 171200 19 pockets --rounds 40`). The other 18 were as before.

**A price that is not known raised no suspicion (W1710).** Found by giving that pocket's tie a reactance. At 22 and 26 s the joint dispatch had no time, so the end prices were null, and the run published
20 MWh of shedding with a gap bound and no note. The first fix let pricing's multiplier stand in for a null price. The next section replaces it.

## Where prices cannot tell, the files ask (W1201)

The rule was to be exact, to leave ordinary updates as quick as they are, and to tell the coordinator nothing of shedding. Any two can be had, but not all three.

Take W1201's pocket, and put a unit at 1,000 in the place of its shedding. Every export, multiplier and residual is the same, but only the shedding must draw on the neighbour's store.
So either both days take the steps, or something that leaves the area tells them apart. The thresholds leak nothing only because they cannot tell them apart.

These were weighed on paper first.

| Rule | Exact | Ordinary updates | What speaks against it |
|---|---|---|---|
| One bit says that a plan sheds. No amount or period. | Yes | As quick, and quicker where shedding is cheap | It says who sheds. It would replace every threshold, the facts about costs, and the needless refusals above. |
| One more round at the agreed flows with shedding dear, or end prices stated as if it were | Yes | One round more | Only tie values cross, but they differ just when the area sheds. It is that bit again, with the amount or the periods. |
| The area says whether a line is full | Yes | Two or three times as long on any congested day | That is most days of a real grid. |
| Every area with lines and a price of shedding asks for the steps | Yes | Two or three times as long | The same, on every day. |
| The area works out from its files whether it would shed at three times the typical price | No | Two more solves | It misses whole units and unequal prices at its ties, and says nearly as much as the bit. |

**The fourth was built,** since a right answer and privacy both rank above rounds. An area with a price of shedding asks for the steps unless that shedding must show in its end prices: it has one bus,
no tie with a reactance, and a known price of 900 or more. The threshold of three typical prices is deleted, with its value on the border and the base version's price. A hurried run now knows at its first answer
that it needs the safe step, so W1300's pocket is published without shedding at 22 s. It is refused at 16 s.

**The cost is higher than the table's guess,** because an ordinary update used to keep its flows in four rounds. Six fresh studies were made with `tieline generate --areas 3 --generators 100:120 --periods 24 --networks all --buses 30 --storage`,
and given shedding at 5,000. One area's demand then rose by 2% from period 4. Each was rehearsed once, on a busy machine.

| Seed | Rounds before | After | Seconds before | After | Change of cost |
|---|---|---|---|---|---|
| 171500 | 4 | 25 | 0.4 | 1.7 | 0 |
| 171501 | 4 | 22 | 0.4 | 1.3 | +0.01% |
| 171502 | 18 | 36 | 3.5 | 5.1 | +0.03% |
| 171503 | 4 | 37 | 0.8 | 4.5 | 0 |
| 171504 | 5 | 30 | 0.5 | 1.8 | 0 |
| 171505 | 4 | 22 | 0.5 | 1.1 | -0.02% |

All six kept the base version's flows, and had a bound. With one area at 40 s a call and the others at 2 s, three more (171600 to 171602) took 334, 296 and 364 s, against 106, 354 and 104 s.
A grid without a price of shedding, such as the hydro continent, takes no steps. A consent to the one bit would win those rounds back.

**It broke `--improve-for 0s`,** which the differential trials showed. The step with free levels ignored that limit, and now ran on ordinary days. Seed 171144 spent 343 rounds, against 16, on a proof that nobody had asked for,
and seed 3 of the tests met its limit of processor time. The user's limit now ends that step once it has converged, so a gross gap is still searched. That seed takes 38 rounds.
Under such a limit the caps may allow as much needless shedding as any agreement that was not searched. None of ten fresh scarce updates with whole units and a limit of 3 s shed for a level (seeds 171700 to 171709).

**The safe step was not safe for that pocket.** At a twentieth, a MWh served costs 20 level prices, and the premium was ten. With 100 everywhere, 5 of 35 scarce updates with time for 45 rounds were refused, against 2
(seeds 171400 to 171411 of `whole`, `congested` and `pockets`). Two of the three more had no lines, so only an area with lines takes 100. No finite premium covers every share, so under about 1% is left to a run with time for the steps (W1711).
