# W2870: a CGMES link with a `DCSeriesDevice` was dropped

**State:** fixed.

**Found by** the import's own check, on public files.

**How it showed.** The new count of records stopped at a converter of ENTSO-E's MicroGrid Type 2. Its link carries 100
MW inside Belgium, and the earlier release left it out without a word.

**Cause.** pypowsybl converts no DC network that has such a device.

**Fix.** The device is handed to the library as a switch. Any converter that is still not read stops the import.

**Test.** `test_a_link_with_a_smoothing_reactor_is_read` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
