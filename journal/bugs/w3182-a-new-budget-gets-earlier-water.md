# W3182: a new file's budget gets earlier water

**Found by** an independent test of W2866's fix. **State:** open.

**How it shows.** A lake was out in hours 0 to 2. A new file began at hour 4 with a budget of 300 MWh, and its first run opened at hour 5.
The lake gave 600. With a run from hour 4 in between, it gave 300.

**Cause.** `budgets.saved_by_store` dates the whole step to an opening in the period before that opening, whenever it arose.

**Likely fix.** Replay the store to the file's start too, and count only by how much its difference from the plans has changed since.

**Test.** `test_a_budget_gets_nothing_for_a_stores_outage_before_its_file_begins`.
