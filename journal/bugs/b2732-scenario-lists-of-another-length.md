# B2732: a fetched study was invalid after tomorrow's limits

**State:** fixed.

**Found by** an independent test of the clients.

**How it showed.** A table lengthened one tie's list, and a scenario had a shorter one for another. It still ran, but `validate` said "give all lists one length".

**Cause.** The rule for one file's lists was applied to the grid merged with its patch. The coordinator has no such rule.

**Fix.** A patched grid reaches as far as all its lists do, and the patch is loaded whole.

**Test.** `tests/study/test_scenario_lists.py`.
