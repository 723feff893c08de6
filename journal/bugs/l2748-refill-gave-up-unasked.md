# L2748: A refill gave up files whose only holder was restarting

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore under `lost-through-200`, two empty replicas counted as complete while the third was
down. Its disk was then replaced.

**Cause.** A majority's denial was enough to give a marked file up, and after a restore a majority has nothing.

**Fix.** A replica is incomplete until every other has denied the file, and asks again every 5 s.

**Test.** `TestAMarkGivesUpNoFileWhoseHolderIsDown`.

**Cost.** None. See W2929 and H2930 for two faults of the first fix.
