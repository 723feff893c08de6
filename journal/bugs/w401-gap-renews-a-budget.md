# W401: a gap between horizons renewed a PyPSA budget

**Found by** an independent test of the connectors.

**How it showed.** A budget of 3,000 MWh was used twice.

**Cause.** A horizon that began after the latest version had ended took nothing from it but the built-in stores.

**Fix.** The run asks for a file that begins after the last plan, with what is left. So it does after a restore.

**Test.** `test_a_budget_is_not_renewed_unless_its_file_begins_after_the_last_plan`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** That run is refused, although the last plan's totals could in principle be carried across.
