# W2953: an outage that left a dead end dropped a branch's edits

**State:** fixed.

**Found by** an independent test of refreshes.

**How it showed.** A tie that was edited to 90 MW returned from its outage at the model's 600.

**Cause.** A branch with a dead end is in no area, so the merge took it for one that the model no longer has. Edits were lost in
the same way when an outage split an area, and a line or a tie's end moved to the new piece.

**Fix.** `dead_ends.py` asks the model whether it still has the branch. Such a tie stays, open. A line's edits follow it to
another area, or wait in the record. A tie is the same tie while its operators are the same.

**Test.** `tests/generate/test_refresh_stories.py`, and `test_an_edit_returns_after_an_outage_with_a_dead_end` in
`tests/generate/test_import_refresh.py`.

**Cost.** A line's series are tied to its file's periods, so they are named and dropped when it moves.
