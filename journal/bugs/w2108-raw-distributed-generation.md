# W2108: RAW 35's distributed generation was dropped

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** An area had 500 MW of load for 400.

**Cause.** pypowsybl does not read `DGENP`.

**Fix.** It is taken off the load before the library reads that.

**Test.** `test_version_35_has_switching_devices_and_distributed_generation` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
