# PyPSA networks on the built-in solver

## The problem

HiGHS took minutes over PyPSA's model of a few hundred units: 395 s for a run with one such area, and 661 s for RTS-GMLC in quarter-hours.

## Options

| Option | Verdict |
|---|---|
| Write a pglib-uc file. | Not built. It cannot hold standing losses, set points, links or budgets, and its stores share a period between charge and discharge, which PyPSA's do not. |
| Answer the adapter's `solve` with the built-in relaxation. | Not built. It would lose the dive and the warm twins. |
| Translate to the solvers' own problem, and the solution back to PyPSA's series. | Chosen. Plans, their history and their check stay as they were, so a run can change route in mid-horizon. |

Everything linear is one component, with the balances of the buses that only links reach. So batteries as PyPSA-Eur writes them, and
budgets on linear plants, need nothing more from the solvers.

## Exact, or not at all

A narrower model would prove false bounds, and a wider one would make plans that PyPSA's rules reject.

- PyPSA has no ramp into the first period unless `p_init` is given, and few networks give it. The units' dynamic programme now begins
  from a range of outputs.
- Its ramp rows also hold at the opposite switch. If the start-up limit is above the minimum plus the ramp, a unit must run above its
  minimum before it stops. No built-in unit does that, so such a network keeps the old route. A missing limit counts as 1, so this is common.
- The first version forgot to keep a unit off where `p_max_pu` is under its minimum. Three seeds did not show that, and an outage did.

## Figures

Rehearsals, one run each, without the improve stage, on a busy machine:

| Study | Simulated seconds | Processor seconds | Gap |
|---|---|---|---|
| Three areas, one in PyPSA with 386 committable units and a pumped store | 1.0 | 1.4 | 0.020% |
| RTS-GMLC in PyPSA, 192 quarter-hours, 21 storage units, linear costs, no reserve, ties without reactances | about 13 | 27 | 0.22% |
| SciGRID-DE, 24 hours, with one neighbour | 4.9 | 5.0 | 0.001% |
