# L502: `revise --patch` took recorded outages from its file

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** An edited copy of the gateway's file, given as a patch, brought back an outage that had been ended, or erased one that a colleague had recorded.

**Cause.** [L204's fix](l204-load-brings-back-an-outage.md) covered whole files and folders, but not the patches of `revise`.

**Fix.** They are left out of a patch too, with the same warning, and so for a scenario. A patch that has nothing else is rejected.

**Test.** `test_a_recorded_outage_neither_stops_a_load_nor_comes_back_with_a_file`
