# L596: a backup deleted a user's file that was named like its scratch copy

**Found by** an independent test of [B579's fix](b579-an-abandoned-check.md), which caused it.

**How it showed.** A backup to `unchecked20270109` deleted `unchecked20270108` beside it.

**Cause.** The sweep now reached the user's folder, and knew its copies by a plain word and a number.

**Fix.** They are named `.tieline-unchecked-NUMBER`.

**Test.** The test of the sweep in `transfer_test.go` now keeps a file `unchecked123`.

**Cost.** A copy that an earlier build has left beside `data/` must be deleted by hand.
