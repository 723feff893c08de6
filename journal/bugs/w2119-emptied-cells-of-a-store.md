# W2119: a store kept its old cost and efficiency

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A second table left those cells empty, and the store kept 30 a MWh and 0.8.

**Cause.** Only the filled cells were laid over the old entry.

**Fix.** A row removes every field that the table can state before it adds its own.

**Test.** `test_a_stores_emptied_cells_lose_their_values` in `tests/generate/test_import_network.py`.

**Cost.** None.
