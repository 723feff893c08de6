# W3182: a new file's budget gets earlier water

**Found by** an independent test of W2866's fix. **State:** fixed.

**How it shows.** A lake was out in hours 0 to 2. A new file began at hour 4 with a budget of 300 MWh, and its first run opened at hour 5.
The lake gave 600. With a run from hour 4 in between, it gave 300.

**Cause.** `budgets.saved_by_store` dates the whole step to an opening in the period before that opening, whenever it arose.

**Fix.** The store is also replayed to the file's start, and by how much it then differed from the plans is taken off. The baseline does the
same with its own plans. A store's eras now name the budgets that count it for nothing too. That tells which periods the counters count again
from the rows, where the step to an opening is already included.

**Test.** `test_a_budget_gets_nothing_for_a_stores_outage_before_its_file_begins`.

`test_a_store_saves_only_what_it_kept_since_the_files_start` varies the start, the runs and the budget's name.

**Not covered.** From reading, a store that the file lacks is not replayed. So if it is removed within about two horizons of the start, its
earlier difference counts again. The baseline's part has no test.
