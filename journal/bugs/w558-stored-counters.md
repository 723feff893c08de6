# W558: after an upgrade, runs trusted wrong counters in a PyPSA plan

**Found by** an independent test of the upgrade from a60cfe41. **State:** fixed for trips, open for budgets.

**How it showed.** A budget of 400 MWh was published at 800. A unit with a minimum down time of four periods restarted after three.

**Cause.** That release counted cyclic storage in budgets ([W225](w225-budget-counts-cyclic-storage.md)), and counted a trip from the period before. New runs went on from those counters.

**Fix.** `History` counts a rest from the last period in which the unit ran, unless a gap lies between. A plan whose run has corrected something has a counter that says so, and one without it is checked by the stored counters, as before. A run does not keep such a plan: the first attempt overlooked that, passed its tests, and failed on a cluster.

**Undone.** Taking the cyclic stores' part off the stored count overspent budgets that had been right ([W587](w587-a-budget-recounted-by-todays-file.md)). A plan records only a budget's sum, without the weights, so that part can only be guessed from today's file.

**Rejected.** To count the whole budget again from the series would refuse budgets that are older than a horizon, and forget units that have left the file.

**Limits.** A trip over a horizon ago stays one period early.

**Cost.** A PyPSA area reads its file once more before it keeps a plan. The time was not measured.

**Tests.** `test_a_stored_plans_trip_counts_from_its_own_period` failed first. `test_a_stored_plans_count_of_cyclic_storage_is_taken_off_its_budget` is expected to fail.
