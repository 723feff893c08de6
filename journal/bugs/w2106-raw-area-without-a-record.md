# W2106: a RAW area without a record joined its neighbour

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** Its buses, load and tie became the neighbour's.

**Cause.** Only pypowsybl's areas were read, which come from the records of interchange.

**Fix.** Each bus has the area of its own record.

**Test.** `test_a_raw_bus_has_its_own_area_without_a_record_or_a_legible_name` in
`tests/generate/test_import_accounts.py`.

**Cost.** A study that was imported with such areas as `main` needs `--area main` to refresh.
