# W2107: RAW 35's system switching devices were dropped

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A line carried 100 MW for 28.7.

**Cause.** pypowsybl skips that section.

**Fix.** Each device is handed to it as a branch, with its reactance, ratings and status.

**Test.** `test_version_35_has_switching_devices_and_distributed_generation` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
