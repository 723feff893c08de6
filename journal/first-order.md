# A first-order method for congested networks

## The problem

No run had been seen to finish on `case2312_goc`, `case2853_sdet` or `case3022_goc` with reactances. We had blamed the number of rounds, but the
trouble was the calls. A pricing call to the 1,393-bus area of `case2312` took 30 s: 16,000 pivots of [the compact master](large-networks.md), at 1.6 ms each.
Every full line and every market flow is a dense row, and fractional commitments tie the periods together, so the inverse of the basis is dense.
One dive in `case2853` took 290 s, and the first call in `case3022` had not ended after ten minutes.

Times here are processor seconds from single rehearsals on busy machines, and vary by a third. "With reactances" is meant unless we say otherwise.

## The options

| Option | Outcome |
|---|---|
| Tune the simplex further | Not tried again. Its time is spread evenly, and we needed a factor of 30. |
| An interior point method | Not built. We estimated 3 s for each factorisation, since the units join all 7,000 dense rows. |
| **The primal-dual hybrid gradient method,** with Halpern's anchoring (f2eed37) | An iteration costs less than a pivot. That call takes 200 to 400 iterations, and 0.2 s. |

ADMM does not need exact answers while it prices, and each call goes on from the last. What must be exact still is. A commitment that is integral goes to the
simplex, which is quick once the periods come apart, and so does a solve with twelve free units or fewer. A bound is the Lagrangian one from the units' dynamic programmes,
which holds for any duals.

What made it fast:

- **The units' matrix is stored by pieces of its diagonals.** A product with 264,000 entries takes 0.05 ms, against 0.2 ms in compressed rows.
- **One dense matrix serves all periods,** so the network's rows are one product of matrices.
- **The duals of a period's network rows move together,** through the inverse of their Gram matrix, as they would in ADMM.

What failed:

- **Adapting the ratio of primal to dual steps** at each restart, as PDLP does. Between warm calls it swung from 0.3 to 40. It is fixed at 2, since 1 and 3 did about as well and 10 did worse.
- **The first bounds were useless,** too low by half the cost. A market flow has no limit, so the least error in its dual was multiplied by a huge range. Duals are now clipped to the slopes of their curves.
  We clipped those of the ties' ramps too, which a test against the plain model caught.
- **Single precision for the balances** looked like a shortfall of a kilowatt, and set off one proof of infeasibility after another.
- **Rounding a rough commitment** once broke a minimum up time. Each whole commitment is now checked by its dynamic programme.
- **Using it in every large network.** `case10000_goc` has few full lines, and took 32 s in place of 25, for a schedule 0.1% dearer.

## Closing the flows

With fast calls, the runs reached the confirm stage and stayed there. So did `case2746wop_k`, which had never been slow to price: it was refused at 900 s.

| Cause | Remedy (d70de03, 804a558) |
|---|---|
| A search freed every unit near a missed period, and took up to 170 s. | From 150 buses it frees about six units, those that the prices at their own buses ask to change. It takes a second or two. |
| The unit commitments missed each other by a few MW. Settling then drove the prices up ten-thousandfold, and nobody acted on them. | An area makes that search while it settles, once its price is far above the one to which pricing converged. |
| The targets lay on dozens of limits at once, so every small correction broke one. | Lines keep a margin of 1 MW while units are fixed and while the areas settle. |
| The pump zigzags between full lines. | After twelve rounds the run resumes settling. The pump's random jumps, of up to 570 MW there, are left out between networks. |
| Premiums of a million typical prices kept the simplex busy for minutes. | They stop at ten thousand in a network on a loop. |
| The feasibility stage then took over 100 s, on a study that is feasible. | It is left out where an area has nine ties or more. Such a grid that lacks a few MW is refused at its deadline, and not before. |

Wrong turns on the way:

- A margin alone did not close `case2746wop_k`, and nor did 200 rounds of settling.
- Settling for up to 80 rounds from the start closed it, but cost generated networks half as many rounds again, for no gain. Hence the resumption.
- The search at first let a unit change only within two periods of the miss, so no unit with a longer minimum up time could start. The same 0.65 MW then went round four areas for 15 rounds.
- Letting the premium on market flows reach the same cap as that on ties blocked every change of commitment, since starting a unit moves market flows by far more than the miss.

## A slow network

Among three to eight small areas with networks, we made one area take 40 s a call. Three runs of twelve had no agreement by 690 s. The others spent 25 rounds on their last kilowatts before the
slow area was called again, and then the attempt was given up. It is now called as soon as the others are within 0.5 MW, and all twelve agreed, in 299 to 609 s.
A firm premium on its market flows from its first call saved up to 100 s, but widened the gap bound of one run from 0.7% to 2.3%. So that premium begins with its second call.

## The rules that no test had noticed

Each was switched off at 804a558, on `case793`, `case2000`, `case2736sp_k` and `case2746wop_k`, up to the first agreement. With all on, those took 175, 127, 104 and 218 rounds.
One run of each says little: `case793` varies by 1% with any change of path. All that are kept now have a test of what they do, in `marketflows_test.go`, but not of what they gain.

| Switched off | Outcome | Kept |
|---|---|---|
| `straining` | Three studies came out dearer, by 0.01 to 0.04%, and their gap bounds were up to six times as wide. `case793` was 0.8% cheaper. | yes |
| `market-premium` | `case2746` did not close in its first attempt, and `case2736` was 0.17% dearer. | yes |
| `network-tempering` | `case793` had no agreement after 213 rounds, when we stopped it. The others hardly changed. | yes |
| `network-noise` | 247, 144, 67 and 101 rounds, at costs within 0.22%. | yes, on no evidence |
| `easing` | 160, 89, 69 and 95 rounds, which is fewer each time. `case793` was 0.3% dearer. | yes, until it has been tried on the harder grids |
| `cuts` | No change in the three that we ran. | the same |
| `congested-split` | In 18 runs with engines, the longest took 538 s in place of 406. | yes |
| `strained-search` | In those runs, no change in cost or time. | no (5aad5e9) |

`firming`, `proving-split` and `plan-firmness` were not measured again.

## What is left

- **`case3022` had no agreement after 770 s at 1174952.** It agreed in 298 and 428 s while the search could change a unit only near the miss. Since that reaches further, it takes 15 s a round there,
  and its changes keep the flows apart. The Polish grids need that reach, so a limit on its work is the next thing to try.
- **Those schedules had a gap bound of 42%.** Nearly all of that arises when its units of 600 MW or more are fixed, and the areas then round up in turn. We do not know how much of it is the relaxation's own.
- **`case793` and `case2312` have gap bounds of about 6%.** Nothing proves that their schedules are near the optimum. The cheapest that we have seen for `case793` is 0.16% below the one published.
- **Dives now take most of the time,** up to a minute for one rung.
- **`case10000_goc` is no faster than it was.** `case10192_epigrids` has an agreement after 39 s in place of 132, but then spends the rest of two minutes to save 0.013%.
- The budget still treats grids with many ties, and grids with loops, as special cases.
