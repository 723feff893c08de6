# Cheaper calls in a large area

## The problem

At sixty areas the solvers used 370 core-seconds on an ordinary day, 740 on a scarce one, 940 on a solar one and 500 with hydro areas. The aim was to halve that at the same accuracy. **That was missed.** Calls are a fifth to a third
cheaper in areas of hundreds of units, a tenth if those have stores and N-1, and a fifth in hydro areas.

We recorded the calls of rehearsals with eight areas (seeds 300000 to 300003: ordinary, scarce, solar, hydro), each with 100 buses and 192 periods, and replayed them in one process. The machine was shared, and equal runs differed by up to
1.6 times. So settings were compared by their counts of passes, and kernels by the best of three runs on recorded inputs.

| Share of the calls' time, before, % | Scarce | With stores, N-1 and losses | A hydro area |
|---|---|---|---|
| The units' dynamic programmes | 19 | 9 | under 1 |
| The sweeps of [the descent](equilibrium.md) | 13 | 8 | 15 |
| Cutting, adding, packing and unpacking arcs | 11 | 4 | under 1 |
| Watching the lines | 8 | 7 | 5 |
| The simplex | 11 | 24 | 3 |
| The [interior-point dispatch](hydro-areas.md) | | | 51 |

No part had more than a quarter, but for the last. So there was no one remedy.

## Each change by itself

| Change | Gain | Answers |
|---|---|---|
| The dynamic programme shifts a function in one loop, and adds a cost piece by piece | 575 to 407 ms, for 74 recorded fleets | The same bits |
| It leaves out a unit that could not pay for a start even if it ran only when it gains | 407 to 360 ms | The same bits |
| The forks stay packed, in place of a table with room for 32 arcs in every cell | The arcs' share of a scarce area fell from 11% to 7% | The same bits |
| The simplex keeps the steepest row of each block of 16, and skips the updates that cannot act on a row of the inverse. It renews its factors by the updates' size, after 100 to 512. | Clearings took 365 and 424 ms, and take 138 and 166. Dispatches took 368 and 341, and take 191 and 209. | The same optima |
| What has just gained nothing sits out three sweeps | Two thirds of the visits to forks had been vain. With a pause of two, 968 passes became 969. | The same test of accuracy |
| Five steps of the multipliers in a pass, not three | 969 passes became 821, and in hydro areas 302 became 243 | The same test |
| An arc without flow stays for one pass, not two | A sixth fewer arcs, in as many passes | The same test |
| Between surveys, a unit is asked only if it last gained ten times as much as before | 9% fewer schedules, in 2% more passes. A third of the least gain for a move takes those back. | The same test |
| A row stiffens if its lack stays, and costs 0.3 of all other error | 1,080 passes became 953 | The same test |
| A run of forks ends at each bottleneck | 953 passes became 940 | The same test |
| With many stores, fixing and settling are rough even where no unit is free | Settling took 6 to 8 s in studies with four hydro areas, and takes 0.7 to 1.6. Only plans and prices need the dispatch. | As rough as a dive's other solves |
| A bound's tries get half its work at most | Ten bounds took 7.1 s, and take 5.3 | Their sum fell by 206 in 89 million |
| Totals over only the units that may run; dense shift factors below 300 buses; no search for the outlet of a unit that its neighbouring buses can absorb | 1 to 2% of a run each, by the profile | The same but for rounding |

The rule for stiffness came from a trace. In a scarce hour one balance lacked 6 MW for thirty passes, and was nine tenths of the error. The units traded 200 MW through it in each pass, so it counted as busy, and *softened* from 44,000 to 250.

## Together

The same recorded calls, old and new code side by side, twice. Seconds are scaled by a small fixed task that ran after each call. The new code also has a few other changes of the same hour.

| Areas | Before | After | Saved, % |
|---|---|---|---|
| Four of an ordinary day, and one update | 21.3, 21.9 | 16.7, 17.4 | 21 |
| Three of a scarce day | 36.3, 36.7 | 23.4, 23.7 | 36 |
| Two of a solar day | 27.0, 28.8 | 19.6, 19.7 | 30 |
| Two with stores, N-1 and losses, and their updates | 17.5, 17.8 | 15.5, 15.8 | 11 |
| Two hydro areas, and their updates | 46.2, 46.4 | 36.0, 37.7 | 20 |
| Two more (seed 300013), one cold and one updated | 32.7, 36.5 | 26.8, 28.7 | 20 |

Whole rehearsals, without the search for a cheaper schedule. The last seven studies were not tuned on. Old and new ran beside each other, but not in step, so the seconds are rough.
All came before the change to the bounds, and those marked * had the near appraisal that was taken out. The independent checker accepted every new cold schedule.

| Study, and its areas | Core-seconds | Chain of calls, s | Rounds | Gap, % | Cost changed by, % |
|---|---|---|---|---|---|
| Scarce 300001, 8 | 103, 67 | 24, 17 | 42, 40 | 0.149, 0.169 | +0.007 |
| Hydro 300003, 2 of 8 | 61, 55 | 20, 20 | 29, 31 | 0.044, 0.037 | -0.003 |
| Hydro 300013, 4 of 6 | 96, 82 | 29, 24 | 29, 34 | 0.027, 0.024 | 0.000 |
| Its update | 62, 46 | 20, 15 | 24, 27 | 0.016, 0.014 | -0.001 |
| Hydro 300024, 4 of 6 * | 112, 95 | 40, 35 | 49, 49 | 0.229, 0.232 | +0.003 |
| Ordinary 300100, 14 | 76, 51 | 10.5, 7.0 | 28, 28 | 0.042, 0.037 | -0.003 |
| Its update | 50, 36 | 6.3, 5.4 | 25, 23 | 0.020, 0.019 | -0.002 |
| Scarce 300101, 14 | 138, 119 | 19, 17 | 36, 35 | 0.116, 0.116 | 0.000 |
| Solar 300102, 14 | 157, 131 | 25, 20 | 47, 48 | 0.104, 0.122 | +0.014 |
| 48 hours, 300201, 12 | 15.5, 14.0 | 2.5, 2.1 | 25, 25 | 0.045, 0.023 | -0.021 |
| 48 hours, 300202, 12 | 15.0, 14.1 | 3.2, 2.8 | 23, 24 | 0.020, 0.018 | -0.002 |
| 48 hours, 300203, 12 | 15.0, 11.0 | 3.3, 2.4 | 26, 26 | 0.024, 0.020 | -0.003 |

Nothing here was run with sixty areas.

## What failed, and wrong guesses

- **Dropping a function's pieces above the cutoff** saved a tenth of the dynamic programme, or 2% of a call. The bound on the rest ignores ramps, and so is too loose. It was left out, since it changes the answers' last digits.
- **Over-relaxation** by 1.5, of the multipliers, the flows or the sources, and momentum on the multipliers: 536 passes became 517, 540, 560 and 537, with more arcs.
- **One sweep for each step of the multipliers** saved a tenth of the passes in thermal areas, and took hydro areas from 248 passes to 900 or more.
- **A tenfold least gain for a move** took a third more passes. Small moves add up.
- **Not offering schedules that gain next to nothing** took a third off the offers, and added 3% to the passes.
- **Fewer steps in a solve's first pass,** whose prices overshoot, and a survey in every fifth pass: no gain.
- **The search for paths without branches** took as long as before.
- **Starting an appraisal as near its optimum** saved three steps of twelve on recorded programmes. It was landed, and taken out: in a whole run, appraisals took 16 s in place of 6.5. We had recorded only those within the call that makes a plan.
- **A larger first product** for the interior method saves up to a quarter of the steps from a far start, and costs half as many again from a near one. To choose by the start's own gap would save about a tenth. That was not built.

## What stands in the way

**In a thermal area the time is spread.** The dynamic programmes have 16%, the sweeps 13%, the simplex 11% and the arcs 7%. The other half is in about a hundred functions, of which none has 2%.

| Kernel | Now | A limit, by estimate | Why the gap stays |
|---|---|---|---|
| A period of a spell | 110 ns for 12 knots | 25 ns, at three cycles for a knot in each of two loops | Slow ramps leave a knot for each period, and where the curve's pieces begin among them is a branch that cannot be predicted |
| A visit to a fork | 55 ns for three arcs | 15 ns | Each fork waits for the next one's values, and a pass's arcs and shift factors exceed the core's 1.25 MB of cache |
| A pivot of a clearing | 3 µs | 1 µs | Its vectors have 2 to 13 entries, but their marks are scanned by the word |

Were all three at those limits, a call would gain about a further quarter. A pass cuts the error by about three, and a call takes five to ten.

**In a hydro area, half the time is still the interior method,** now only for plans and their prices. A call that confirms takes 25 to 50 steps of 40 to 50 ms, and each step streams a factor of 14 MB about eight times.
A lake whose limits cannot be reached needs only one row for all periods. That would take a third off the band, but its rows would each span the horizon. We estimate a gain of a tenth, and did not build it.
