# L2155: a load undid `revise --back-to`

**State:** fixed.

**Found by** an independent pilot.

**How it showed.** A wrong forecast was fetched into the study with `files --overwrite`, and then undone. The next
`load` put it back in force, and ended with status 0.

**Cause.** Going back restored the content of the folder's last load, so the fetched file passed for the folder's own
edit.

**Fix.** `files` has each group record the fetched files as a load of that folder, which changes nothing in force.
Comparing revisions instead of contents would have made a conflict of every load after going back, and of each edit of a
fetched file. A folder that no group knows gets no record: a job that fetches into a new folder each hour would push the
real ones out of the 200 that are kept.

**Test.** `TestAFetchedFileDescendsFromItsRevisionAndFromNoOther`, and
`test_a_load_of_fetched_files_does_not_undo_going_back`.

**Cost.** `files` makes one more call at each group, and checks the files if the folder has been loaded before.
