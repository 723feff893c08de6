# L2800: A backup during a refill gave up files whose holder was silent

**State:** fixed.

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** Under `lost-through-N`, a backup at a replica that was still refilling succeeded without the intact
versions up to N, if the only replica that had them was down.

**Cause.** Silence counted as a denial.

**Fix.** A replica's denial says whether it knows that it lacks files. If all that answer do, and one is silent, the
backup fails. A replica that has not joined its group does not say so, and so a last good disk can still be rescued.

**Test.** `TestAMarkGivesUpNoFileWhoseHolderIsDown`. It was not shown on real processes.

**Cost.** None since H2930.
