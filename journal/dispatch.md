# The dispatch, and dives that end

## The problem

At 192 quarter-hours with 100 buses, an area spent 25 core-seconds between its last price and its appraised plan. One
appraisal took 15 s and one plan 21 s. Every solve went through column generation, which needs many whole schedules to
put one unit at the right output, and every appraisal began cold. Nothing bounded a dive.

Times are processor seconds from single rehearsals or replayed calls on a busy machine, and vary by about 30%. Studies
have pglib fleets, and "192q" means four areas of 192 quarter-hours and 100 buses.

## The dispatch

With the commitment fixed, outputs can be variables. Four things keep that programme small:

- Starts, stops and the initial output become bounds, so they need no rows.
- Reserve is `min(cap, last output + ramp) - output`. With each output split at that kink it is linear, and needs neither
  variables nor rows.
- An output is in the programme only if its price is within 5% of its cost, and a ramp only near a jump. That leaves
  17,000 to 45,000 of up to 300,000 variables, and 1,400 to 10,000 rows.
- A segment of no width at a variable's old price lets the simplex start from any duals: those of pricing, or those of
  the last solve under other terms.

| One call, 192q | Column generation | Dispatch |
|---|---|---|
| First appraisal | 1.9 to 14.8 | 0.05 to 0.1 |
| Confirming, with validation | 0.2 to 2.2 | 0.1 to 0.7 |
| Settling | 0.04 to 0.19 | 0.04 to 0.18 |

Confirming also gains from searching less (see below). Settling gains nothing, since a warm master already had its schedules.

A pass reads about 10 MB of tables and builds a matrix of 120,000 entries, so memory allows about 2 ms. A pass without
pivots takes 15 to 20 ms. The rest is NumPy's assembly and two factorisations. A programme that is updated in place
would remove most of that.

## Moves

To let the commitment change, a unit's best schedule is cut into *moves*: windows in which it differs from the present
one. Each is a column. On ordinary days this reaches the convex hull's optimum within 2e-5 in 4 to 12 passes, and we
expected it to do for whole dives. It did not:

| First fractional solve | Moves | The equilibrium |
|---|---|---|
| Ordinary day, 192q | 0.6 to 6 | 0.1 to 0.4 |
| Solar day, 192q | 17 to 35 | 0.05 to 0.3, at the tolerance of pricing |

On a solar day the units' best responses are far from any balance, and long moves tie all periods together. So a dive's
fractional steps use the equilibrium, and moves serve only near a plan: in confirming, and in mending.

With 48 periods and small networks, moves are as quick as the equilibrium (0.3 to 0.43 s an area, against 0.37 to 0.53)
and made a schedule 0.006% cheaper. Such areas use them throughout.

In a network of 1,000 buses, moves promised gains for 30 passes that never came. Ending at a stall, making none at the
prices of a shortfall, and starting from the first-order method's duals together took one solve from 22 s to 2.6 s.

In areas of 20 to 60 units, dives by moves were 1.6 to 2 times slower than column generation, which those areas keep.

## What a rough dive overlooks

At the tolerance of pricing, the equilibrium hid shortfalls of 160 to 290 MW-periods until the large units were fixed.
The table gives the objective after a replayed chain of rungs, in thousands.

| | Ordinary day | Solar day |
|---|---|---|
| Then free the 6 units that gain most | 50,449 | 6,475 |
| Then free all units in the periods whose prices surprise most | 50,453 | 6,444 |
| That, 5 times stricter | 50,434 | 6,435 |
| That, 20 times stricter (chosen) | 50,427 | 6,434 |

The last takes a third more time than the one before. Pricing's own tolerance has since been halved, so the factor is now 10.
In 20 generated areas without ties, mending cut the four losses that it changed from 0.13 to 1.1% to under 0.07%.

## Rounding a size class

The dynamic programme now finds the lawful commitment nearest to the rounded one, so a class is never refused as
impossible. The loss is in ten-thousandths of an area's cost, a mean over 24 hourly areas.

| Way | Loss | Seconds an area |
|---|---|---|
| Nearest, then upward; always accept | 5.5 | 0.39 |
| Carry each unit's error to the next smaller one | 6.6 | 0.34 |
| Five thresholds | 5.5 | 0.58 |
| Single steps for up to 60 solves first | 4.9 | 0.83 |

We had expected carrying the error to win. Rounding all that remains at once when the fractions are trifling saved no
time and cost 0.004%, so it was removed (467b1a73 has it). Allowing a class 0.009% in place of 0.03% saved up to
0.004%, but took a pinned dive from 98 solves to 255.

Rounding up even the least fraction, where the class is otherwise short, cut one solar area's residual from 0.145% to
0.107%. Steps that fix all doubtful units for the whole horizon, in place of one stretch, were a little quicker, but left
a solar study unconfirmed after 196 calls, against 75.

## Bounding the work

A solve takes 5 ms in one area and 2 s in another, so a count of solves bounds nothing. Each solver now counts its work,
at 55 to 130 ns a unit where we calibrated it, and results repeat. Beyond its allowance a dive returns to its best rounding
of the class. It refuses one that is 2% above the relaxation, as [from any solver that gave up](a-solver-that-gave-up.md),
unless that rounding is off its targets, or after six allowances short, and so cannot end a run. On a solar day that took the slowest call in
confirming from 15 s to 2 s.

Halving the allowance of later tries in confirming halved the slowest call, but widened one solar study's first gap from
0.13% to 0.38%. Snapshots of the rough solver, to undo a probe, saved nothing.

In the continental study with stores and contingencies, the slowest call that fixed units took 37 s. A cap on each rough
solve, and backtracking only after a short dive, took it to 6 s, and those of four other slow areas from 8 to 12 s to under 3 s.

A large area no longer searches for a small miss in its first three rounds of confirming, and gives HiGHS only a
shortfall. On two hourly studies of twelve areas, searching at once saved 0.002% and 0.004% of the cost, and took 0.13 to
0.17 s more an area. Ten times the allowance saved nothing and 0.004%.

The coordinator counts the margin around a miss in periods, so an area now widens it with the horizon. With that, and
with shorter early jumps of the pump, one scarce study confirmed in 14 calls at a gap of 0.027%. It had taken 15 rounds, and
ended about 0.4% off.

## A surplus that no margin reaches

[Switching single units](rounding.md) has since replaced this rule.

Two solar studies (192q, eight ties, seeds 503 and 804) were stopped unconfirmed after 20 to 40 rounds. A surplus of 30
to 40 MW at noon went from area to area, with every unit at its minimum. We blamed the bound on the search's work, but
the cause was its window. The units that could stop need changes far from noon. With 8 periods freed on each side, no
area's relaxation removed the surplus. With all freed, two areas of each study did, for 4,000 to 53,000.

So from its fourth round, a large area whose surplus in one period costs 0.5% of its cost in premiums solves that whole
relaxation. It stops the units that the relaxation stops most, and dives only in that period and where the two differ.

The table gives the confirming calls of all four areas, the slowest of them, and the gap at the first agreement. The rule
was designed on the first two seeds. All six were used to choose its round.

| Seed | Without | From the fourth round (chosen) | From the seventh |
|---|---|---|---|
| 503 | Unconfirmed | 35, 11 s, 0.138% | 46, 10 s, 0.122% |
| 804 | Unconfirmed | 32, 9 s, 0.139% | 30, 5 s, 0.139% |
| 912 | 26, 4 s, 0.114% | 22, 6 s, 0.122% | 26, 4 s, 0.114% |
| 913 | 36, 3 s, 0.125% | 36, 4 s, 0.127% | 36, 5 s, 0.127% |
| 914 | 30, 7 s, 0.122% | 33, 15 s, 0.118% | 34, 8 s, 0.181% |
| 915 | 43, 4 s, 0.195% | 36, 6 s, 0.202% | 43, 4 s, 0.195% |

Seed 931, run only afterwards, confirmed at a gap of 0.233%, with a slowest call of 14 s.

Switching single units to their best responses, the smallest first, failed in replayed calls. Under an exact penalty the
prices are degenerate, so hundreds of units want to change and few of them help. On a like hourly study, neither freeing
only the units that gain most, nor a search for each window, nor margins four times as wide did better.

## What is still hard

Such days still spend 4 to 16 s an area in confirming, and their first gap is above 0.1%. Where every period has a high
premium, moves can stall before they find the unit to stop. The pump's random jumps make such days worse: without them,
that hourly study's first gap was 0.13%, against 2.1%.
