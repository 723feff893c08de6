# W623: the load that PyPSA shed was reported as none

**State:** fixed.

**Found by** an independent test of the connectors.

**How it showed.** An area shed 190 of 500 MW. Its page said "Load shed: none", `report --json` had `shed_mwh` 0, and `schedule --out` gave no warning.

**Cause.** Every reader took the lack of `shed_mw` for zero, and no own solver's plan has it.

**Fix.** Since [W625](w625-a-vote-rests-on-an-own-solvers-shedding.md) such a plan knows its shedding, and has the sum as `x-shed_mw`. The page, the warnings, the metric and the report read that.
Where the solver cannot tell, the page says "not known", and `report --json` has null for `shed_mwh` and `shortage_cost`. So does a stored plan of an own solver.

**Cost.** Those two fields of the JSON were always numbers. `Report.shortage_mwh` and `shortage_cost` still are, so that programs go on working, and `plan.tells_shedding` says whether the first is known.

**What remains.** An own solver's lack of reserve is still shown as none.

**Test.** `test_the_operator_is_told_that_pypsa_sheds_load` failed first. `TestTheLoadThatAnOwnSolverShedsIsAShortage` covers the gateway.
