# W2121: areas with illegible or similar names became one operator

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** Two areas with names in a code page became `main`.

**Cause.** Names were compared before they were made fit for files.

**Fix.** They are compared as files' names, and otherwise the areas have their identifiers.

**Test.** `test_a_raw_bus_has_its_own_area_without_a_record_or_a_legible_name` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
