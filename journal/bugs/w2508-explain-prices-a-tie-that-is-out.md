# W2508: `explain` listed a tie that was out as a binding limit

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** It had a limit of 0 MW after a line's loss, and a shadow price.

**Cause.** The dispatch that finds the duals gives each tie a little room, and an open tie's emergency limit of 0 then bound.

**Fix.** That limit gets the same room while the tie is out.

**Test.** `test_no_limit_of_a_tie_binds_while_it_is_out` in `tests/cluster/test_checking_meshed_grids.py`.
