# W248: load was shed beside an engine, a slow area or a twin

**State:** its three cases are fixed, and the kind is much rarer. [The decision](../when-to-stop.md) has the rates that are left.

**Found by** an independent test of slow areas and engines, on a cluster. It is W17 and KW3 with a script.

**How it showed.** A study of three units cost 46% too much and shed load. Beside an engine the run ended after 2 s of its 900, and `wide_gap` was false.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| An engine without a bound measures against its own plan, and that estimate passed for a narrow gap. | Only a proven gap is good enough. Without one, `wide_gap` is true. |
| Its residual was never below zero, so a better plan looked no better. | That residual has a sign. |
| The slow areas' part of a gap was taken off, as one that no attempt mends. | It counts. |
| No attempt had such an area decide its units again. | `consult.go`, and `ConfirmTask.afresh`. |

**Tests.** `test_an_area_that_plans_only_whole_starts_the_unit_that_saves_shedding` and `TestAGapWithoutABoundIsNeverTakenForNarrow`.
