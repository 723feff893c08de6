# The calls of an area with thousands of buses

**Problem.** `case13659_pegase` in 16 areas took 558 s on 32 cores. Half of its areas had answered all their pricing calls after 9 s, and the last after 279.
With market flows, every period has a dense row for each tie. A central solver needs 180 to 200 core-seconds for such grids, and ours used 1,200.

Times are processor seconds from single rehearsals, or from replays of one area's recorded calls, on a busy machine. They vary by a third.
*Europe* is that study, and *many ties* is `case20758_epigrids` in 24 areas with 521 ties. Everything was tuned on those two, on their July day.

## Fractional commitments: the first-order method

| Change | Gain by itself |
|---|---|
| Use [the method](first-order.md) in every network of 150 buses with market flows | The slowest call of a round of Europe fell from about 3.2 to 0.64 s. The areas of many ties together took 3.2 s a round, in place of 11. |
| Units *rest* while their dynamic programmes find nothing better within 2% of the prices | Four units in five rest in Europe's largest area. A call took 65 ms in place of 304, with the same error. In an area of 234 units it took 49 in place of 83. |
| True squares, in place of fifty segments for each tie and period | Not timed alone. Walking the segments had been 11 to 26% of an iteration. |
| A tie's step follows its weight | At 100 iterations, the ties' flows were 49 MW from an accurate answer, which was twice their distance from the targets. They are now 1 to 3 MW from it. |
| A level with only a price steps 200 times as far | Bounds of four areas took 0.1 to 0.8 s in place of 0.9 to 2.2, and their residuals were 12 to 73% smaller. |
| No solve starts from one that was short | Prices of 100,000 had been inherited, and gave objectives of minus 100 million where 8 million is right. |

Pricing Europe then took 15 s in place of 279, before any change to the coordinator.

What failed:

- **One metric for all periods** (25d406d0). The market flows were eliminated once, and each period kept only its watched lines. That was cheap to build. But the coordinator's weights
  differ by seven orders of magnitude between periods, and the softest set the steps of all. One area took 880 iterations a call, against 100 with a metric for each period.
- Smaller steps for variables that press on a limit changed nothing.
- Larger steps for free ties in a bound helped public grids a little, and cost ties with ramps 0.4% of the bound.

## Fixed commitments: Newton's method

An [interior-point method](bold-steps.md) has since replaced it.

Settling and the joint dispatch make 300 calls with every unit fixed. Each took the dual simplex 0.27 s, or 1,200 pivots. Nearly all of those only moved a tie
to another segment of its square. Under true squares, 25 to 400 variables change between two rounds.

| Option | Outcome |
|---|---|
| The first-order method | 40 to 60 ms, but one price in a hundred was 3 to 15% off. These prices are published. |
| **Semismooth Newton steps on the dual,** with a very weak pull to the last answer | 25 to 50 steps of about 1.5 ms, or 53 to 74 ms a call. Prices agree with the simplex's to 0.3% at worst, which is the blur of its segments. |
| The same from a cold start | Each step ends at the first kink, and 400 were not enough. |
| A stronger pull at first, then eased | Worse in nearly every case: 1,055 to 7,089 steps for one area's 14 programmes, against 774. |
| Damping in proportion to the residual | Worse in all 24 trials. |
| **An interior-point method first,** on the same band matrix | 17 to 33 steps from anywhere, and then a few of Newton's. A cold call takes 0.6 to 1 s in place of 2 to 3. It also takes over after 70 of Newton's steps. |
| Newton's method for pins without weights | Four to six times slower than the simplex, which keeps them. |

A cold dispatch with N-1 took 26 s while it watched three more lines a period in each pass. With forty it takes 8.

## A weak bound is no solver that gave up

A built-in search that runs out of time is repeated while it is 2% above the area's bound. In `case3022_goc` every plan is some 30% above it, so the searches doubled until the deadline.
A plan within 2% of the area's last answer now passes too. That answer came from a search that had finished, or had passed this rule.

## A sliver of a large unit

With N-1, one area of 103 units took 53 of a run's 107 s. A line needed 2 MW from a large unit. The first-order method rounds a commitment to sixteenths, so that unit
looked off and the dive never branched on it. The exact dispatch was then short, and a search for the cause began again in each of 23 rounds.
If a rough commitment is whole and seems to serve, but its dispatch is short, the simplex now solves the same fixings. In a replay the shortfall ended after three calls.

## Explaining a price

`explain` took 27 s for the area of 2,445 buses with N-1. At prices alone its ties run far from the plan, and the simplex added 89 lines a period in 47 passes.
Forty lines a pass took 29 s, and growing batches 34 s. A weight of 0.00005 typical prices a MW on the ties keeps them near, and Newton's method then takes 5.6 s. The prices move by 0.03%.

## Where it stands

These rehearsals ran with all of the above, and with the coordinator's stiffer ties. Seconds are on the simulated clock, which leaves out the service, up to the first round of the joint dispatch.

| Study | Seconds | Core-seconds | Gap | Largest worker |
|---|---|---|---|---|
| Europe with N-1 | 67 | 191 | 0.09% | 748 MB |
| Many ties, a little earlier | 73 | 308 | 0.26% | 445 MB |
| Many ties with N-1 | 71 | 361 | about 0.5% | 666 MB |

The schedule for many ties cost 55,722,653. The central solver's first, after 206 s on one core, cost 55,795,956, and its bound was 55,608,565.

What stands in the way of 90 s on a cluster:

- **Dives take 20 to 45 s.** Each rung waits for one area that makes 50 to 200 solves in turn, of 30 to 100 ms each. A fifth of the patience saved about 4 s, and the gap was 0.02% wider, so it was not adopted.
- **Settling under stiff ties, and the joint dispatch with N-1,** often change too much for Newton's method. A call then takes 0.35 s, over half of it in forming the interior-point matrix.
- **Searches while settling.** One area of many ties spent 24 s on them, in eleven rounds, and its commitment swung.
- **The first call** takes 4 to 6 s in the largest areas, of which half builds the units' rows in Python.
- Several cores for one area were [tried later](several-cores.md). The longest waits are now for small areas that search, which more cores would not shorten.
