# W225: a PyPSA budget counted cyclic storage

**Found by** an independent test of the connectors.

**How it showed.** A limit of 400 MWh was published at 1,400, and `check` agreed.

**Cause.** PyPSA leaves cyclic storage out of global constraints. The adapter counted its ignored initial level less its freely
chosen final one.

**Fix.** It is left out, also in later runs, in which the cycle has been closed. What stored plans counted as used stays so until
the budget begins again ([W558](w558-stored-counters.md)).

**Test.** `test_a_budget_leaves_out_cyclic_storage`.
