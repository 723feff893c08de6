# How the penalties are set

## The problem

Every round of pricing is a solver call in every area, and a slow area has about twenty calls for
the whole run. ADMM's speed depends on its penalty, whose right size depends on cost curves that the
coordinator never sees. It cannot be configured: it changes with the currency, the area and the hour.

## Options

| Rule | What it does |
|---|---|
| Fixed | Plain consensus ADMM: one weight a tie, half the typical price over the mean capacity of the area's ties. Step 0.75. |
| Balancing | The same, doubled or halved for each area and period when one residual is ten times the other. |
| Cascading | The same with step 0.5, and a weight grows by a fifth wherever the distance from the targets has not halved. |
| **Secant** | One weight on net export and one on the split between ties. Each moves toward the slope that the area showed between its last two answers. Step 0.75. |
| Anderson | Secant, extrapolated from the last five rounds (type II, regularised, memory cleared when the residual rises). |
| Halpern | Secant with step 1, pulled toward an anchor that is reset when the residual halves. |

## Measured

Rehearsals of pricing alone, with a lower bound proven after every round. The figures are the first
round from which a rule stays within two accuracies, as shares of the cost:

- *enough*: the bound within 0.02% of the best that any rule found, and the mismatch worth under 0.5%;
- *fine*: 0.002% and 0.1%.

| Study | Fixed | Balancing | Cascading | **Secant** | Anderson | Halpern |
|---|---|---|---|---|---|---|
| 3 small areas, congested | 8 / 21 | 9 / 27 | 19 / >30 | **7 / 11** | 7 / 12 | 9 / 14 |
| 3 small areas, transit | 21 / >30 | 15 / >30 | 23 / >30 | **8 / 17** | 9 / 23 | 9 / 13 |
| 4 small areas, HVDC ramps | 8 / 30 | 8 / 17 | 8 / >30 | **6 / 11** | 7 / 12 | 7 / 15 |
| 5 lumpy areas | 21 / >30 | 22 / >30 | >30 / >30 | **10 / 17** | 12 / 19 | 15 / 22 |
| Full size, no networks | 26 / >30 | 30 / >30 | >30 / >30 | **8 / 11** | 8 / 12 | 10 / 15 |
| Full size, networks | 17 / >30 | 17 / >30 | >30 / >30 | **9 / 14** | 10 / 15 | 12 / 19 |

These are single runs on tuning studies. The rivals got little tuning: balancing was also tried with
a ratio of three and step 0.5, which was slower to *enough* on all six, and the others had one setting each.
The first three rules also lack the weight on net export, so the table does not say how much of the
gain is due to that weight and how much to the secant.

## Why the secant

It is first or equal first to *enough* everywhere, and at full size it needs a half or a third of
the rounds of the best plain rule. Acceleration
adds nothing to it. The likely reason is that both methods assume a fixed map, and the secant changes
the map in each of the ten rounds that there are. They would also need every area to answer in every round.

Cascading's growing weights force agreement before the prices are right. That is what settling wants,
and they are used there.

The losers are in commit 5b7dd87, in `internal/admm/rivals.go`, and were removed in 4c9ed2b.

## What went wrong

- **The secant learned from noise.** Solvers get the square as a piecewise-linear function. Inside its
  first segment the price moves and the flow does not, which looks like a vertical supply curve. With
  the noise floor at 0.01 MW the weights ran away, and the dual residual rose from 0.002 to 0.06 of the
  value traded over 40 rounds. A floor of 2 MW cured it.
- **2 MW is no noise on a tie of 3 MW.** On toy studies the secant then learned next to nothing. The
  floor is now a two-hundredth of the area's tie capacity, between 0.05 and 2 MW.
- **A wrong guess:** that an area should add the rent of a full tie to the price that it reports. It
  made no difference to the rounds (105 against 106 over 25 small studies), and the plain bus price
  gave slightly cheaper schedules.

## Ramps are left to the areas

A tie's ramp limit couples the periods. In the clearing it would turn 48 problems of 30 bounded
variables into one of 1,440 with general constraints. Both ends keep the ramp in their own problems,
so agreed flows keep it too. The study with HVDC ramps above is the quickest of the six.
