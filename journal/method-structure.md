# The structure of the method

## The problem

A review of eb95a54 found the method hard to change. Its course was spread over the stages' own code, one task type
had fields whose meaning depended on the stage, and about a hundred tuned numbers lay in many files. Eleven heuristics
could be switched off together without a test failing. One of them was a term of the gap bound.

## What we did

We changed the structure first and the behaviour afterwards, so that [the suite](suite.md) could tell a slip from a decision.
Commit 519a5c8 has the new structure with the old behaviour, and e1686b6 has the new behaviour.

| Part | Where | Why |
|---|---|---|
| One table of transitions | `transitions.go` | The whole course of a run can be read on one screen. A stage only reports an event. |
| One type for each stage | `price.go`, `fix.go` and so on | A stage's state is dropped with it, and a checkpoint encodes exactly what is in use. |
| One type of settings | `settings.go`, and `search_settings.py` for an area | [The ablation](ablation.md) changes them from outside, with no switch in the stages' code. |
| One time budget | `budget.go` | Every decision that depends on the clock is one of its methods. |
| One type for the constraints on flows | `coupling` | It clears, projects and bounds, so a new constraint is added in one place. |
| Typed tasks | `border.proto` | Each field has one meaning. One Python class answers them for every kind of solver. |
| Branches | `branch.go` | Further attempts run side by side, with [several calls to an area](branches.md). |

A new heuristic is then one file, a row in the table and a field in the settings. `repair.go` was the first to be added that way.

## The terms of the gap bound

Each term has a case in which the bound would be false without it.

| Term | Test |
|---|---|
| The areas' residuals, the value of the mismatch, and the bound of the constraints on flows | `TestEachTermOfTheGapBoundIsNeeded` |
| Rounding a residual up | `test_a_residual_is_rounded_up_to_two_digits` |
| The validator's cost, in place of the solver's | `test_the_residual_is_at_the_validators_cost_even_if_the_solver_claims_less` |
| The gap that an own solver's search left | `test_the_bound_allows_for_a_search_that_stopped_early` |

## What did not come true

We expected far fewer tuned numbers. The review counted 104, and the two types of settings now have 92. The ablation deleted some, and the new treatments of slow areas,
rungs and warm runs brought others. They are now in two places, each with its reason.
