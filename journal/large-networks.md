# A solver for large, congested networks

The compact master has since been deleted: see [outlets](outlets.md).

## The problem

On public grids the solver of eb95a54 needed up to 2.7 GB a worker, and on `case4661_sdet` two of four areas never finished their first
call (earlier trials). We repeated that with [imported studies](public-grids.md). One master programme of the 1,386-bus area took
47,000 pivots and 40 s, and dozens of them would have been needed.

Times are processor seconds from single runs, on a machine that was overloaded two to five times. They vary by half between runs.

## Memory and overhead: keep only the sites

The solver kept a price and a supply for every bus, and dense shift factors for every line. Only one bus in seven has a unit or a tie in these
grids. Since 146fde2 the solver keeps just those *sites*. It finds flows with a sparse LU factorisation, and shift factors only for
the lines that it watches. The validator and `check` use a sparse factorisation too. The largest worker of `case10000_goc` fell from 1,281 to 534 MB.

## Congestion: outputs as variables

Each binding line makes one more unit marginal. [The master](area-solver.md) puts a unit between two outputs by mixing whole stretches of its
schedules. With 50 such units an hour it needs thousands of stretches, each of which ties many periods together, so the basis becomes dense.

The first call of that 1,386-bus area, in which about 40 lines bind each hour:

| Option | Result | Kept |
|---|---|---|
| The master as it was | Not finished after 240 s | for all other networks |
| A longer predictor, with steps scaled for each line | Masters of 12 to 18 s each; stopped | no |
| A proximal term in the master, to steady the duals | 5,000 pivots and up to 13 s a pass; stopped after ten passes | no |
| Cheap overloads at first, and ten new lines a period | 191 s | no |
| The plain model in HiGHS, with rows for overloaded lines added as needed | 6, 31 and 69 s for the first three of about fifteen passes | no |
| A trial with every unit on, no minimum outputs, and outputs as variables, in our simplex | 4.3 s | it showed the way |
| **The compact master** (9e2bec9): outputs are variables, and only commitments are generated | 7 to 13 s | yes |

None of the losers got beyond a trial, so they are not in the history. HiGHS was not the better tool here: it needed 1 to 2 ms a pivot, and
30,000 pivots a pass. It remains the last resort when our simplex fails.

The compact master reuses the plain model's rows, and keeps as little of them as it can. A commitment is a constant until a unit's dynamic
programme proposes another. An output stays at its bound unless its price is near its cost. A ramp or a reserve gets a row when it is found to matter.
Its optimum lies between those of the plain model and of the convex hull, and depends a little on earlier calls. Bounds still come from the
dynamic programmes, so they do not depend on trusting it.

What made it work:

- **Overloads are cheap at first.** At their true price the first duals were thousands of times the typical price, and every unit changed its commitment.
  The programme grew to 42,000 rows and did not finish. With the price rising by 30% a pass, it has 4,400.
- **Most reserves are left out.** A unit whose output is not moving holds a known reserve, and the dual of the row that limits it is known too. That took the first large
  move of a 763-unit area from 34 to 12 s.
- **The dual of a row of commitments is a sum of money,** and must count for little in the steepest edge, as [we had found before](simplex.md). That saved 15% of the pivots.
- **It forgets only when it has grown.** Forgetting after every pass made it drop and add the same two rows for thirty passes.

## Which master?

The compact master costs more for each pass, since it looks at the whole plain model. First calls, by the lines a period that the predictor came to watch:

| Area | Units | Lines watched | Master, s | Compact master, s |
|---|---|---|---|---|
| `case10000_goc`, area 5 | 358 | 6 | 0.7 | 2.2 |
| `case2869_pegase`, area 5 | 272 | 21 | 3.4 | 3.2 |
| `case2312_goc`, area 13 | 61 | 40 | 40 | 11 |
| `case10192_epigrids`, area 27 | 213 | 45 | 56 | 14 |
| Generated, 3,000 buses | 389 and 555 | 53 and 61 | 31 and 53 | 12 and 13 |
| `case2853_sdet`, areas 7 and 4 | 142 and 154 | about 80 | 86 and 204 | 4.0 and 4.6 |

So a network of 150 buses or more gets it from 20 watched lines, or from 10 if it has few units. Smaller networks never do, and the
generated full-size studies are solved as before.

## The rest of a run

- **Dives.** One area of 223 small units took 1,200 passes for its last rung. In a network of 600 buses or more, a dive now accepts ever dearer roundings
  as it goes on, and there is no polishing. That call fell from 14 to 5 s, with the same residual.
- **Slow areas.** A large area's first call made it count as slow, so it was asked for whole plans, each with a dive. `case2869_pegase` spent 113 s on seven of
  those before the run gave up on them. Where an area has nine ties or more, the run now waits unless two pricing calls in a row take over 20 s.
  The price is that an area which truly needs 10 to 20 s a call is waited for in every round.
- **The stopping test** is at its widest there. `case10000_goc` stopped pricing after 21 rounds in place of 54, with the same cost within 0.002%, but
  with twice the `gap_bound`.
- **Confirming** searched among commitments wherever a target was missed, which in a congested network is everywhere. One call to the 1,983-bus area had
  not ended after a minute. The first try now searches only where the miss is over 1% of demand. `case10000_goc` confirms in 3 s in place of 13.
- **The exact search** by HiGHS is left out from 600 buses. It first dispatches the plain model with no time limit, and on a real cluster a worker of the
  4,217-bus area had been at that for five minutes when we looked at its stack.
- **Improving** goes by the gap less the part that pricing left, which no further attempt can remove.
- **A bound** sends the ties to their limits, and the pricing call after it took 40 s in place of 10. It is now taken on a copy of the solver.

## Wrong guesses

- We expected the duals' wildness to be the trouble, and tried three ways to steady them. The trouble was the columns.
- We expected the fine steps of the ties' penalties to cause most pivots. Steps of 1 MW in place of 0.004 MW changed nothing.
- We looked for one hot spot in the simplex. Its time is spread evenly over four triangular solves, the pricing row and the factorisation. Refactorising less often, or dropping
  more small numbers, gained nothing that we could measure.

## Limits

With 60 binding lines an hour and 89 ties, a pricing round still takes 5,000 pivots and about 10 s, because fractional commitments tie all
periods together. Such calls now go to [a first-order method](first-order.md), and the compact master is left with those in which few units are free.

At that time `case4661_sdet` took 607 s, `case10000_goc` 43 s against 101 s at eb95a54, and `case10192_epigrids` 230 s against 429 s, in rehearsals on an overloaded machine.
