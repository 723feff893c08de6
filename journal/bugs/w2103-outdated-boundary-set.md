# W2103: an outdated boundary set invented a tie

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** Lines to two other countries became a tie of 693 MW between Belgium and France.

**Cause.** The library names every point that it cannot find `XnodeCode-unknown`, which was taken for a node.

**Fix.** Such a line stops the import, which names it.

**Test.** `test_cgmes_files_that_are_not_one_whole_model_stop_the_import` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
