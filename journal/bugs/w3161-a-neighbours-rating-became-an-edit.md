# W3161: a neighbour's rating or outage became an edit

**State:** fixed.

**Found by** an independent test of the fix of W3140, which had caused it.

**How it showed.** An operator fetched a grid with the neighbour's new rating of 120 MW, and imported its own model before the neighbour's
border file arrived. From then on its grid kept 120 MW, even when the neighbour's rating fell to 80. An outage's 0 stayed likewise.

**Cause.** The first import rightly kept the value without marking it, since the grid named another folder's import. But it gave the
grid its own name. So the next import took the value for the operator's, and marked it when the border file agreed.

**Fix.** The record lists the values that came with another folder's import. While such a value is unchanged, it is not marked.
Leaving the foreign name on the grid would be simpler, but the folder that made that import would then take this one's values for edits.

**Test.** `test_a_neighbours_change_is_no_edit_although_its_border_comes_late` in `tests/generate/test_import_refresh.py`.

**Cost.** An edit that arrives in a grid from another folder's import follows the model once a model has had the same number.
No file shows whose it is.
