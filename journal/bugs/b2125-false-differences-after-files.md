# B2125: a refresh after `files` named differences that nobody had made

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** Every tie's `kind` and `x-identifiers` were said to differ from the model.

**Cause.** `files` writes no defaults, the coordinator keeps no notes, and the merge took their absence for edits.

**Fix.** The merge reads an absent default or note as the last import's.

**Test.** `test_fetching_the_grid_keeps_its_notes_and_makes_no_differences` in `tests/generate/test_import_network.py`.

**Cost.** None.
