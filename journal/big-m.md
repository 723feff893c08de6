# Big Ms, and tolerances that grew with them

**The problem.** With the row `gas - 1e9 on <= 0` in an LP file, `check` passed 90 MW from a unit that was off, and a feasible run was refused.

**The cause** had two halves. The check allowed each row 0.005 plus 1e-7 times the sum of its coefficients, for the rounding of a plan to seven decimals: 100 MW here.
And the relaxation answered `on` = 9e-8, which counts as a whole zero, so the area fixed its only unit off.

**The same kind,** found by reading the checks: an integer within 1e-4 of zero, or a variable within 0.005 of its bound, was multiplied by its coefficient. The row
`1e-9 gas - on <= 0` is the same M, and passed at any fixed tolerance. A PyPSA budget had an allowance that grew with its weights, and in megatonnes its 0.005 was 12,500 MWh of gas.

**The rule now.** The check rounds integers and clips to bounds before it adds up a row. The tolerance is 0.005, and shrinks with a row whose coefficients are all below 1.
An own solver's series keep eleven decimals, so rounding needs no allowance. The check uses the file's rows, never the tightened ones.

| For the solver | Verdict |
|---|---|
| Reject every large coefficient | Refuses models whose M is harmless once a bound is read, and costs in a small currency. |
| Tighten HiGHS's tolerances | Only moves the M at which it fails, and does nothing for the relaxation. Not tried. |
| **Tighten the M from the bounds, and reject what stays over 1e6** | Chosen. Four passes of bound propagation find a maximum that is written as a row. |

A coefficient is an M only if its row's limit is small with the switches off. That spares `paid - 5e7 on >= 0`. An M of 1e6 without bounds is common and is still accepted.
It can leak 1 MW in a search, so a search whose integers are not exact is dispatched again with them rounded.

**Tests.** `tests/adapter/test_big_m.py` has eight forms of the row, and compares 300 random models' whole solutions before and after tightening.

**Cost.** A model with an unbounded M over 1e6, or a committable PyPSA unit over 1e6 MW, is rejected. The time that the check adds was not measured.

## A second reader

Seven forms of one model ran on a real cluster, where the right cost is 122,420.

| Form | Before | Now |
|---|---|---|
| Plain, an M in an equation with a slack, an M that sets a capacity by an equation, or 1e5 times 1e4 in two rows | Right | Not rerun |
| A ranged row, `-1e9 <= gas - 1e9 on <= 0` | **141,800** | Right. The row is split, and each half is tightened. |
| `gas <= 1e9 share` and `share <= on`, with no bound on `share` | **141,800** | Rejected by name, as it was with the bound. |
| In watts, with its true capacity of 2e8 | **Rejected,** though 8262d353 planned it | Right. The rows with exports show the model's unit, and the limit of 1e6 is for a MW. |

An M in an equation, or spread over several rows, gets [a further row](bugs/kw7-big-m-in-an-equation.md).
