# W2509: `check` counted a link's losses twice in a PyPSA area

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** A valid version's AC ties seemed 20 MW from their schedule.

**Cause.** An own solver's injections come from its lines. The ties' flows were taken out of them, but not their losses.

**Fix.** Both formats use one function for what a tie delivers.

**Test.** `test_a_links_losses_count_once_in_a_pypsa_area` in `tests/cluster/test_checking_meshed_grids.py`.
