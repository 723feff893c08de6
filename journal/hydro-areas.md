# Areas with many stores

## The problem

A hydro area has about 40 units, and 80 stores whose power exceeds its peak. With 192 periods, 100 buses and N-1, one of its calls took
10 to 128 s, while the other areas waited. A continent with six took 274 s on 32 cores, and its update was stopped after six minutes.

Each store had three rows a period, so a programme had 50,000. Water values tie all periods together, so a pivot took 1.5 to 3 ms.
A dispatch took 1,000 pivots from the last basis, and 17,000 from the descent's.

Times are processor seconds on a Zen 5 core of a shared machine, where equal runs differed by up to 20%. Studies are those of
`tieline generate --hydro-areas`, with pglib fleets, storage, N-1, losses and shared limits. Tuning used seeds 1 to 3, with two hydro areas of six.

## The dispatch

| Design, on recorded programmes | From the last solve | From the descent |
|---|---|---|
| The simplex | 0.2 to 4.4 | 3 to 8 |
| The same, with a kink at each store's last output, so that it rests there | 5 to 40 | 2 to 4.5 |
| The simplex on only those rows of the stores that bind | 1.3 to 3.8 | 1.8 to 8.6 |
| An interior-point method with LAPACK on panels | 2.0 to 3.4 | 3.0 |
| **The same on tiles in registers, with a better start** | 0.4 to 1.0 | 0.7 to 1.6 |

We had expected the kinks to loosen the periods from each other. They tripled the pivots, since each then had to be passed.

The interior method returns no vertex. A crossover would cost as much again, and nothing needs one: the next solve starts from values and
duals alone. Its costs agree with the simplex's to 2e-9 of the demand's value, and its prices to 1e-4 of the mean price, before the inertia below.
If it fails, the simplex takes the programme. A move spans many periods and would ruin the band, so such an area uses the descent whenever a unit is free.

| Change | Gain by itself |
|---|---|
| A skyline of 8 by 8 tiles, with vector instructions written out | A factorisation takes 3.5 ms. LAPACK's `dpbtrf` takes 18 to 25 ms. |
| Eliminating a store's headroom and backing among its own variables | Not timed alone. It forms a third of the products. |
| Start segments in their middle, with small duals, and not near the last solution | 39 to 44 steps became 24 to 37. Starting near it took 52 to 65. |
| A first product of 4e-3, not 2e-2, and of 4e-4 after a few new rows | 21 to 28 steps became 16 to 25, and 11 to 20. From the descent it gained nothing. |
| Inertia: a cost that rises by 1e-4 typical prices over a segment | 27 to 39 steps became 20 to 38 |
| Begin again with a product of 3 after four short steps | Four of seven programmes from updates had failed in 120 steps. They take 34 to 81. |
| And again with a hundred times that, up to twice | One programme that began with empty lakes had still failed. It takes 88 steps. |
| No rules for the reserve of a lake that cannot run dry | A quarter fewer rows. Not timed alone. |

**A second programme** is still needed in about a third of the solves, for a line or a ramp that had no row. Watching lines from 75% of
their limit, never forgetting any, and ten times the inertia did not prevent it: stores swing fully on tiny differences of price.

## The descent

Pricing calls ran to their limit of work, and ended 0.4% above the optimum without knowing it.

| Change | Gain by itself |
|---|---|
| Start the stores within their rules, and hold them in the first clearing | From empty lakes, 60 passes did not converge. Now it takes 33 to 44. |
| A store's rows never soften | 60 passes a call became 2 to 11, in one area. Its levels and outputs had swung for good. |
| A row counts as binding only if a step could really reach its limit | One pond had left 167 MWh unused, since its backing row seemed to bind. The error fell from 7,300 to 640. |
| Leave held stores out of a clearing's programme | Fourteen pricing calls took 1.4 s, not 2.9 |
| Half the work for a pricing call that goes on from the last | Not measured alone. It bounds the wait for a congested area. |

We first blamed the pond on the Newton step for its levels. That step now holds only the worst level of each excursion, and takes a
spilling row to be stiff. Neither change moved the error.

## The bound

The stores are held while the ties are cleared. A dynamic programme then finds each store's best water values at those prices, in 25 ms for all.
Any duals prove a bound, so a fault there could only weaken it. It ends 600 to 1,400 below the objective, where a continent is allowed about two million.

Clearing the stores by the interior method took 0.7 to 1.9 s more, and its bound was within 500 either way. A stiffer virtual supply made that worse.
With three to eight stores the exact clearing stays: holding them gave bounds as tight, but took up to twice as long. So *many* means 16, which was not tuned.

## Whole runs

Rehearsals, with the search for a cheaper schedule switched off. Each pair is the cold run, then an update from period 48.

| Seed | Areas, and hydro among them | Wait | Longest call of a hydro area | Gap |
|---|---|---|---|---|
| 1 | 6, 2 | 27, 25 | 1.9, 2.9 | 0.05%, 0.03% |
| 2 | 6, 2 | 66, 47 | 4.3, 4.3 | 0.14%, 0.15% |
| 4, unseen | 18, 3 | 23, 18 | 2.6, 2.3 | 0.03%, 0.02% |
| 6, unseen, 200 buses | 3, 1 | 24 | 6.8 | 0.16% |
| 7, unseen, a scarce day | 5, 2 | 52 | 3.7 | 2.2% |
| 8, unseen, a solar day | 5, 2 | 115 | 3.6 | 0.31% |

They were made before held stores left the clearing. Afterwards a real cluster on four cores ran seed 15, unseen, with two hydro areas of six. It took 26 s cold and 25 s for the
update, at gaps of 0.03%, and no call took over 3.3 s. The independent checker accepted both versions.

With everything in, seeds 17 to 19 were rehearsed once, with three hydro areas of ten. They waited 45, 23 and 33 s cold, and 25, 16 and 20 s for an update, at gaps of 0.02 to 0.05%.
Of the hydro areas' 555 calls, the median took 0.27 s, seven took over 3 s, and the longest 6.7 s. Those solved two to six programmes. The independent checker accepted all six schedules.

On the scarce day, nearly all the residuals were in load pockets of two areas, one of them thermal.

In an update, the first confirming call took up to 30 s, in a dozen programmes. Such an area now skips the trial under lenient premiums,
and switches units only while its call has work left.

An earlier prototype had not finished one study of three areas with 118 buses. It agrees after nine confirming calls, but at a gap of 0.24%. The search for
a cheaper schedule then runs branch and bound in windows of periods, with a slow simplex at every node. With the same search that study now ends in 43 s.

## The roofline

A step of the interior method takes 20 ms. Its 0.19 GFlop run at 55 GFlop/s, of an estimated 110. It streams its 18 MB factor nine times,
which is 4 ms at the 40 GB/s that its solves reach. The rest is scattered access: 3.5 ms to form the matrix, and 4 ms for the products with it. So a step is within
three times the limit, and only fewer steps or fewer stores in the band would gain much. Lakes are 40% of the band, and most of their rows never bind.

## What is left

- A call ends by counted work, except when the interior method fails. None of the recorded programmes does so now.
- On a solar day prices reach thousands of typical ones, and a dispatch takes 45 to 80 steps. A confirming call then takes 2 to 3.5 s.
- An area with many stores and no thermal unit keeps the simplex. In one study its calls took 2.9 s at most, and 12 s in all, against 19 s with the interior method.
- A large meshed area keeps its own methods, which were not tried with many stores.
- The descent converges slowly where a few large units sit behind full lines. Seed 2 has such an area, whose dive takes up to 4 s a call.
