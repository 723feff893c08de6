# B2159: `files --overwrite` removed the notes in `grid.json`

**State:** fixed.

**Found by** an independent test of the pilot's guide.

**How it showed.** A dispatcher's `x-agreement` was gone, and each later import named false differences, as in B2125.

**Cause.** The grid is written anew from the coordinator's message, which has no notes.

**Fix.** `files` carries the notes of the folder's grid, its ties and its limits over to the one that it writes.

**Test.** `test_fetching_the_grid_keeps_its_notes_and_makes_no_differences` in `tests/generate/test_import_network.py`.

**Cost.** None.
