# W2924: An operator's `files` left a folder's patches on the grid outdated, without a word

**State:** the silence is fixed.

**Found by** an independent test of W2559's fix.

**How it showed.** With `--overwrite`, `scenarios/*/grid.json` stayed as they were, and the command said that the folder
had the files in force.

**Cause.** An operator is shown no such patch, so W2559's fix keeps the folder's. Before it, they were deleted.

**Fix.** The command now says that they stay and may be outdated. The script expects them to be fetched, which an
operator never could: its control fails too.

**Test.** `test_operators_add_their_files_and_leave_the_whole_grid`.

**Cost.** None.
