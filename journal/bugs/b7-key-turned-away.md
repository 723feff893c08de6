# B7: a repeated key was turned away although its run was stored

**State:** fixed.

**How it showed.** Of three copies of the submission that took the last place, one got `resource_exhausted`.

**Cause.** The key was looked up before the open runs were counted, by when its twin could be among them.

**Fix.** The key is looked up again before any rejection.

**Test.** `TestAKeyWhoseTwinTookTheLastPlaceGetsThatRun`.

**Cost.** One more read for a rejected submission. The reverse order is part of [L2](l2-late-copies.md).

**A second reader** sent four copies of each of 201 keys at once to a coordinator of one replica. The copies of a key always got the
same answer, at the last place too.
