# L2725: a second table for a scenario dropped the first

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** A derating was loaded after a demand, and the what-if had the usual demand.

**Cause.** Each table was spliced into the area's file, and the result replaced the scenario's patch.

**Fix.** A table adds to the patch. To splice into the patched file would have been simpler, but the manual has a table loaded again to refresh the periods that it does not name. So the patch records the numbers that tables gave, and each load makes those series again from the newest file. A series without that record is [W2928](w2928-an-old-scenario-never-refreshes.md).

**Test.** `tests/study/test_forecast_scenarios.py`.
