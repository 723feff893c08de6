# W587: after an upgrade, a budget was recounted by today's file

**Found by** an independent test of the fix of [W558](w558-stored-counters.md), which had caused it. **State:** fixed.

**How it showed.** A budget of 700 MWh was published at 800 after a cyclic store's initial level was restated. One of 800 was published at 960 after a store was made cyclic.

**Cause.** What the earlier release had counted of cyclic storage was worked out from today's file.

**Fix.** Budgets are no longer recounted, and that part of W558 is open again.

**Test.** `test_a_revised_store_does_not_change_what_a_stored_plan_has_counted`.

**Cost.** W558.
