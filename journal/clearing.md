# Ramps, loops and open borders

Figures are from rehearsals of full-size tuning studies, ten of each kind unless it says otherwise.

## The clearing keeps the ties' ramps

**Problem.** The coordinator cleared each period by itself and left the ramps to the areas. Its targets could break a ramp, and
an area's price on a tie included that ramp's rent. An engine that knows nothing of ramps cannot work so. Beside a price spike
the bounds were loose too, above all with a slow area.

**Options.** Each cell has the mean and the worst `gap_bound`, in per cent of the cost, and then the mean number of rounds.

| | Ramps left to the areas | In the clearing | In the clearing, and areas report prices without the rent |
|---|---|---|---|
| Ordinary | 0.020, 0.058; 25.5 | 0.017, 0.043; 24.4 | 0.018, 0.045; 25.3 |
| Scarce | 0.043, 0.156; 51 | 0.038, 0.125; 48 | 0.034, 0.111; 52 |
| Scarce, one area slow | 0.273, 0.811; 48 | 0.294, 1.645; 48 | **0.131, 0.289**; 51 |
| The same, intraday | 0.144, 0.718; 35 | 0.066, 0.262; 33 | **0.055, 0.135**; 38 |

We took the last. Ramps in the clearing alone are not enough, because the area and the clearing then share one rent in no particular
way, and one run with a slow area took 785 s. Now a ramp is treated as a limit always was: the area reports the price at its
bus, and the clearing alone prices the tie. We had hoped for fewer rounds, and there are none. Solar days were no different within their noise.

**How.** An active-set method over all periods would lose the structure that makes one period cheap. We already had exact solvers for
one period with all ties, and for one tie with all periods, so `clearOverRamps` is ADMM between those. It starts from the last clearing's flows and
from the prices at them, so it needs no state and is exact once the run has come to rest. On random curves with a ramp on every third
tie, six to eight steps brought the flows within 0.2% of the optimum, and an accuracy of 1e-9 took 28 to 62. The steps now end at 1% of the first. At 0.2%, a clearing of 30 ties and 48 periods took 2.5 ms, and one of 150 ties and 96 periods 35 ms,
which is about ten times as long as without ramps. That was a quarter of a second in a whole run of full size.

## Flows round a loop

**Problem.** ADMM's weight on the split between an area's ties only resists change, so a loop of flows stays as the first rounds left it. The suite
now reports *circulating* flow: the share of the energy on the ties that could be taken off them, within their limits and ramps, without changing any net
export. In studies without networks, where all of that is useless, it was up to 1% on ordinary days and 5.8% on scarce ones.

**Options.** A small friction on every flow would remove loops in the limit. We did not build it, because it also shifts every price, and it would take
many rounds. We cancel loops directly instead, where the areas' own prices show that they do not care. That needs prices without the rent of ramps, which
the change above had just given us. It costs no round: ordinary days took 25.9 rounds in the mean against 25.3, and scarce ones 47 against 52.
Circulation without networks is now 0.00% in every study with nobody slow. With networks in every area it is still 5 to 15%, and the coordinator cannot tell how much of that is useful.

**What failed.**

- **Trusting an area's latest prices alone.** A loop that just relieves a line leaves the area uncongested, so it was removed, brought back, and removed
  again. With open borders and networks the dual residual stalled at 0.25, where it had fallen to 0.04. Ends whose prices have differed now stay apart for the rest of the run.
- **Removing loops while the areas hold the base version's flows.** That run has seen only one answer from each area. It removed a useful loop, and the gap
  rose from 0.04% to 0.09%.
- **Keeping flows is blind to loops**, since they cost nothing. One that a scenario had forced would have stayed for ever. A version now records how much flow was
  forced, and its flows are not kept if they have a loop where less is forced today.

## Bounds where ties have no limit

**Problem.** With 1e9 MW on every tie and a network in every area, two of five tuning studies never passed the stopping test. The areas' residuals were about 1e9.

**Our wrong guess** was that two ties at one bus had been given different prices. Joining all ties on which an area quoted the same price changed nothing.
We then printed the areas' answers to the bound's prices. One area imported 175 and 832 million MW on two ties, and exported a billion on a third.
Its ties were at three different buses, and in that proportion the flows loaded only lines without a limit. So the price on one tie must be an exact
weighted mean of two others, and no grouping of ties into zones of one price can say that.

**Options.**

| | |
|---|---|
| Bound the cost only over flows of a plausible size | Not sound. The best schedule of such a study has loop flows of tens of thousands of MW, and nothing proves a limit on them. |
| Stop on the primal and dual residuals alone | The run would publish, but with a `gap_bound` of a billion. |
| Project the prices | Chosen. The bound is true at any prices, so a wrong projection can only make it loose. |

An area's own prices never reward a transit that it could extend for nothing. So the coordinator keeps, for each area, the transits among its unlimited
ties that are at right angles to every price vector that it has quoted. The bound's prices are the nearest ones at which all of these earn nothing. Zones became
further conditions of the same projection, which replaced the code that found and averaged them. `zones.go` is longer than it was, though.

All six tuning studies with open borders and networks everywhere now commit, and so do all twenty reporting studies of that kind of day. The two hardest take
about 220 rounds, because their loop flows grow slowly, and prove gaps of 0.09% and 0.12%. Trying zones of exactly equal prices before those of 1% made no clear difference.
