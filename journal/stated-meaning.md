# An own model states what its variables mean

## The problem

The adapter for LP and MPS files read meaning from names and from the shape of rows, and grew from 1,332 to 2,911 lines. Those files do not contain the facts. For each bug that stayed open, the journal has two models with the same rows and opposite right answers, so each fix broke the other case.

| Fact | The chain of fixes | What is stated now |
|---|---|---|
| Which cost is only a sum | Moving a total's cost ([W423](bugs/w423-a-total-beside-other-terms.md)) took a slack for a total ([W468](bugs/w468-a-slack-taken-for-a-total.md)). The second rule lost a water value ([W522](bugs/w522-a-lost-water-value.md)) and a second total ([W530](bugs/w530-two-totals.md)). | `totals` |
| Which series is a level | Three rules for a lost level broke each other ([W55](bugs/w55-lost-level.md)). A roll refilled stores ([W226](bugs/w226-roll-refills-a-model-store.md), [W386](bugs/w386-roll-still-refills.md)), and the wider rule took a counter for a lake ([H529](bugs/h529-series-pass-for-lakes.md)). | `stores` |
| How much of a constant is inflow | It was known only if all inflows were alike ([H526](bugs/h526-both-ends-fixed.md), [B532](bugs/b532-levels-a-period-late.md)). | `first_inflow`, `last_inflow` |
| What a variable before the day stands for | Matching rows kept an old opening in limits ([W523](bugs/w523-limits-by-an-old-opening.md)), and then refused good models ([H536](bugs/h536-an-opening-needs-a-number.md)). Negative numbers needed 93 lines ([W531](bugs/w531-negative-periods.md)). | `carried`, `{-t}` |
| Whether a unit has tripped | The rule for [H528](bugs/h528-a-trip-at-midnight.md) took a unit that is off each morning for tripped ([W545](bugs/w545-off-each-morning-is-no-trip.md)). | `as_stated` |
| What a gap does | Keeping units ([W476](bugs/w476-gap-starts-a-cold-unit.md)) delivered old water ([W524](bugs/w524-water-outlasts-a-gap.md)) and stretched ramps ([H525](bugs/h525-a-models-ramp-across-a-gap.md)). | `in_a_gap` |
| Which series is shed load | Names missed a slack ([W625](bugs/w625-a-vote-rests-on-an-own-solvers-shedding.md)), and more names caught a wind farm ([H655](bugs/h655-a-name-ends-a-vote.md)). | `shedding`, in every own format |

## The decision

The area's file states each fact, and loading asks for those that are missing. The rows still serve to word a question, and to locate what a statement names, such as a store's first balance. They decide nothing that has two readings.

The check is `tests/adapter/test_model_styles.py`. It writes one system in seven styles, two of them with misleading random names, and compares each with the built-in format through rolls, gaps, lapses, trips and shedding. Five of six deliberate faults in the adapter failed it. The sixth, which ignored `rests`, got a test of its own.

| Option | Verdict |
|---|---|
| A default for `in_a_gap` | Each default is one of W476, W524 and H525. It is required, except for a store. |
| Only "stays", "moves_by" and "as_stated" | A start is none of these, so there is "zero". A unit that had just stopped could ramp through its minimum down time, so there is `rests`. |
| The file's own state after a day without a plan, as for pglib-uc | Not built. It would overrule "stays", and nothing tells a status from a count. An operator who keeps the file current says "as_stated". |
| Reject an `mwh` that is below what a drain gives | Built and removed. A tiny coefficient of a thermal unit in a lake's balance looked like an outlet of 1e15 MWh, and the operator had no way out. |
| `mwh` of 1 for a store in a list | A turbine of 92% then cost more than shedding. The default is the direct outlet's efficiency, and is asked for if that is under 75% or the water goes on. |
| Read a stored file's levels as being at the periods' ends | A rehearsed upgrade on a cluster could not report a stored version whose levels were at the beginnings. A stored file's `at` follows its balances. Its totals are read by the old rule, for the same reason. |

A last level that is a number gets a variable when the model is read. It can then give way, and plans have it.

## Numbers that HiGHS changes

HiGHS drops a coefficient of 1e-9, so a lake of 2 MWh in GWh, beside flows in watts, gave 16 (W705). The check passed, since its tolerance was 0.005 GWh a row.
To lower `small_matrix_value` only moves the limit to 1e-12, and leaves the tolerances. To reject small coefficients refuses good models, since exported files have noise of 1e-15.
So each series gets a unit by the scaling of Curtis and Reid, anchored at the exports, with least absolute deviations so that noise does not count. Units are powers of 1,024, so most models stay as they are. The check multiplies the file's own numbers, with tolerances in those units.

A fixed variable with a cost of 2e9 counted towards HiGHS's relative gap: 67 s and 0.31% dear (W703). The solver and the gaps now see no constant, and reports add it. That run takes 10 s, and is within 0.001% of the optimum.
An unbounded model was said to have no schedule (H702). One linear programme over the model's directions finds that as it is loaded, and only if some cost has no bound on its cheap side.

## Cost

With 300 units and 48 periods, a worker reads the file in 0.8 s where it took 0.4, and checks a plan in 0.56 s where it took 0.43. That is one run of each, on a busy machine.
The adapter has about 2,600 lines, and not the 1,800 that were hoped for. About 760 are the readers and the check of the numbering, which stay. The statements, the questions and the scaling are larger than was estimated.
