# W2116: a day's files were imported as an arbitrary hour

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** Of 24 hours, the import took 08:30.

**Cause.** Every file went to the library, whatever its header.

**Fix.** Two states of one terminal, or steady states of different hours, stop the import, which names both files.

**Test.** `test_cgmes_files_that_are_not_one_whole_model_stop_the_import` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
