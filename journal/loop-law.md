# Kirchhoff's loop law

Tieline treated every AC tie as controllable. In earlier trials on seven public systems, every schedule that it committed overloaded
some line once the power really flowed, by up to 87%. [docs/loop-law.md](../docs/meshed-grids.md#loop-flows) describes the method that mends this. This entry says why it is so.

Unless they say otherwise, the figures are from single rehearsals on a busy machine. `case793`, `case588` and `case2000` are the MATPOWER
imports with reactances, cut to 18 hours while tuning. "Small" is a generated study of 3 to 12 areas with 20 to 60 units and 20 buses each.

## What the areas share

| Option | Outcome |
|---|---|
| Public limits on tie flows, as in flow-based coupling | Earlier trials: errors of 83 to 301 MW. Not built. |
| Midpoint angles, agreed between the two ends of each tie | Earlier trials: the weight had to be tuned for each grid. Not built. |
| Market flows on all ties, as PJM and MISO define them | Earlier trials: one weight served. But an area would need a matrix that is made from all the others' networks. |
| **Market flows on the area's own ties, with their midpoints joined** | Chosen. They are in MW too, and the area needs to know nothing of the others. |

The part of those flows that follows from the net export is left out. What remains sums to zero, and is exactly zero in an area of one bus. So such an area's
solver sees nothing new, and the law is met in the coordinator's clearing, where it costs no rounds. The market flows are further rows of the existing tables, so no stage had to be rewritten. The first
rehearsal of RTS-GMLC was valid, and took 8 s.

## The ending

Earlier trials made the areas meet exact targets for their loop terms, which took 220 s or failed. Here the flows follow the market flows. Then the coordinator
checks the ties, and each area checks its lines, in a call that needs no solver.

A margin on every line would have saved that call, but it costs money in every schedule and can make a feasible study infeasible. The coordinator alone could
guarantee the lines only if the errors on an area's ties summed to under 2 MW, which is little with 40 ties. The check allows the whole tolerance, and is right with negative reactances too.

## Weights: what failed

The rule that stiffens an area where it is stuck was the main obstacle. It raises one weight for all of an area's ties, but in `case2000` one line holds back one tie of 40.

| Stuck rule in areas with networks | Rounds of pricing: `case2000`, `case793` | Then |
|---|---|---|
| As elsewhere, four times stiffer | No convergence in 200, or in 70, on the 48 hours | Weights rose ten-thousandfold, and prices swung by hundreds. |
| 1.5 times stiffer | 40, 168 | |
| None | 30, 117 | Neither study confirmed within 60 to 70 s of processor time. A mismatch of 15 MW had passed the stopping test, its true price was in the hundreds, and the fixed units could not close it. |
| **For each row by itself, and pricing waits for stuck rows** | 52, 103 | Both confirmed, in 6 s and 16 s. |

We first guessed that the weights adapted too little. Letting the secants fade ten times more slowly did the opposite: `case793` took 363 rounds instead of 168, and one small study 199 instead of 52.
We also guessed that the dense rows would make the solver too slow, as they had in the earlier trials. With 40 ties a round of `case2000` takes about half a second.

## Prices for the bound

An area's split between its ties costs nothing until a line is full, so a small error in the prices lets it trade up to its ties' limits. Without reactances, ties with nearly the same price are given
the same one. Round a loop the prices truly differ, so they now come from a clearing with nearly flat curves for the split. That took `case2000` through the stopping test
in 40 rounds instead of 342, and `case588` in 81 instead of 139. It changed nothing in `case793`.

The call after a bound took up to 65 s, because the bound had moved the solver's starting point far away. An area with market flows now proves its bounds on a copy.

## A slow area

Pinning a slow area's ties to its plan failed. An area of one bus does not care how its export is split, so its plan passed thousands of MW between its HVDC and AC ties, and the law left the others no
way to follow: 575 s and a gap of 0.40% at full size. Now only its net export is followed, and it confirms once more at the end: 208 to 252 s and 0.01%.

Its terms must hold the split between its ties stiffly. Ten studies, five of them with networks of 20 buses and one of 120, were refused four times with a weight of 0.2 of that on net export, twice with 1, and once with 5.

## Other choices

One sweep on separate machines compared these on 16 studies with networks, and the first row on six larger ones too.

| Choice | Outcome |
|---|---|
| Fix units under five times the weights, with prices tempered at 30 usual prices instead of 4 | Adopted. `case793`, `case2383` and `case793` in eleven areas then confirmed, and without it none did in the time allowed. Small studies cost about the same. One day of RTS-GMLC came out 1.4% dearer and one 0.5%, before any further attempt. |
| Settle for up to 30 rounds | Kept. Without it `case793` did not confirm. Elsewhere it gained nothing. |
| Cuts in the pump | Kept, on weak evidence. The sweep showed no difference. An earlier run of `case2000` took 16 s to its eleventh round of confirming with them, and 59 s to its twelfth without. |
| Coarser breakpoints in the penalty on market flows | No gain in `case2312`. Not adopted. |

The sweep also found a mistake of ours. To make the bound exact where ties have no limit, we had flattened the curves for the proving prices from a thousandth to a ten-millionth. That lost so much accuracy that six of
the studies with single-bus areas never passed the stopping test. Three clearings at a thousandth, each from the last one's split, serve both needs.

## Where it stands

An independent checker accepted every result below. RTS-GMLC ran on a replicated cluster with six workers an area, on eight cores of an overloaded machine. The others are rehearsals
that publish their first agreement. The generated ones can be repeated with `python -m bench suite loops loops-networks loops-slow --size full --seeds reporting --count 3 --without further-attempts`, and likewise
for `loops-small` and `loops-small-networks`.

| Study | Seconds | Gap bound, % of the cost |
|---|---|---|
| RTS-GMLC: 27 January, 3 April, 6 July, 27 October | 68, 50, 45, 50 | 0.78, 0.44, 0.23, 0.44 |
| Full size, single buses, three seeds | 6 to 9 | at most 0.021 |
| Full size, 120 buses an area, three seeds | 25 to 33 | at most 0.035 |
| Full size, single buses, one area of 40 s, three seeds | 198 to 204 | at most 0.049 |
| Three to twelve small areas, four seeds: single buses; networks | 11 to 29; 29 to 46 | at most 1.9; 1.4 |
| `case2000`, 40 ties, 48 hours | 30 | 0.013 |
| `case2383`, 56 ties | 78 | 0.66 |
| `case793`, 10 ties | 135 | 5.3 |

With three and six small areas, the first agreements were within 0.04% of the best schedule that a central search of 70 s found, and within 0.26% of its bound. With nine and twelve, a search of
60 s on the same overloaded machine found nothing cheaper, but its bounds were 1.3% to 1.9% lower, so that says little.

In `case793` cut to 18 hours, a central search of 300 s ended 3.9% above the relaxation, and the method's first agreements were from 0.2% to 2.9% above that.

## What is left

- `case2312` took 12 s a round, and a slow area among small areas with networks could be refused. [A later entry](first-order.md) deals with both.
- An engine that only takes bids cannot steer its market flows, so its ties with a reactance must meet at one bus.
