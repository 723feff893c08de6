# When today's data contradict the past

## The problem

An intraday run keeps the past, and ramps and minimum times carry across the line. But the usual
reason for the run is that something broke. A unit at 500 MW whose maximum is now 0 cannot ramp down
in time, so read literally the run is infeasible just when it is needed most.

## Options

| Option | Verdict |
|---|---|
| Hold every rule | Refuses the loss of almost any running unit. |
| Drop the rules at the line for whatever a scenario touched | Lets a unit derated from 500 to 480 MW jump anywhere, although a lawful plan exists. |
| Clip the last output into the new range | The same fault, smaller: it grants ramp that the unit does not have. |
| Relax only as far as the contradiction demands | Chosen. `docs/formats.md` has the rules. |

None of the allowances applies while today's data admit the past. A result for a scenario that
leaves the past alone is therefore valid over the whole horizon by pglib-uc's plain rules. For the
same reason a run from period 0 gets no allowance.

## How we checked

- **The rest of an optimal plan is optimal.** Solve, cut at a random period, solve again. A lower
  cost means that the line lost a constraint, and a higher one that it gained one. The costs agreed
  on all 558 feasible studies of 600 with awkward random units. Four generated ones are in the tests.
- **Random events** on the same 558 (trips, derating, a raised minimum, new must-run units, longer
  minimum times, new units): all were solved, and the validator, which states the allowances in its
  own code, accepted every plan. With ramps on the tie, 38 of 244 were infeasible; all were solved
  once that ramp was lifted, so it was the import that could not arrive in time.
- **The validator against an independent checker**, at equal tolerances, on 6,000 randomly damaged
  results (1,793 still valid): the same rules, items and first periods, and the same cost, mismatch
  and phantom energy. It takes 22 ms for 800 units and 120 buses.
