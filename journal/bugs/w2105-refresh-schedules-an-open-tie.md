# W2105: a refresh left an open tie in the schedule

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** After a day's limits were loaded for a tie, a refresh said that its limits were 0, and the next run
published 150 MW on it.

**Cause.** An open tie is shown only by its limits, and in the merge any edit won. A line's `in_service`, a fixed export
and a tie to an area that was not imported had the same fault.

**Fix.** `grid_model/outages.py` sets those fields to 0 after the merge. Numbers that the user gave wait in the import's
record, and return when the branch closes.

**Test.** `test_no_edit_outlasts_a_ties_outage_and_numbers_return_after_it` and the next two, in
`tests/generate/test_import_network.py`.

**Cost.** A series on a branch that goes out is named and dropped, since its periods may have moved on when the branch
returns. Its usual value returns, or else its largest.
