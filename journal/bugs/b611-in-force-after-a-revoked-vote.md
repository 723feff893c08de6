# B611: `schedule --in-force` was silent about a revoked vote

**Found by** an independent test of absence, as a lead. **State:** fixed.

**How it showed.** A cut-off area loaded a forecast that it could not meet at the frozen flows, and revoked its vote. The command gave the old plan without a word, although the operator then has to telephone a dispatcher.

**Cause.** Only `status` read the vote.

**Fix.** The command prints the warning of `status` on standard error, also while the area has yet to plan again. Its output and exit status are unchanged.

**Test.** `test_an_area_that_is_cut_off_plans_again_or_else_revokes_its_vote` failed before, on the new assertion.

**Cost.** One more call to the gateway. If that takes over a second, the warning is left out.
