# H580: the runbook's undo left `data/next` to replace the old store

**Found by** an independent test of [L552's fix](l552-half-a-copy-before-the-upgrade.md).

**How it showed.** A replica was killed while it switched stores. After the undo, the old release finished that switch, and could not open the result. The data survived in the new format.

**Cause.** `next` is a complete replacement, which any release installs at its start. The undo did not mention it.

**Fix.** Both ways back now delete it first. The product is unchanged, since it is the old release that acts.

**Test.** `TestTheRunbooksWaysBackOutlastAHalfFinishedSwitch` deletes what the runbook's two sentences name, on a half-switched disk, and opens it. Both fail with the earlier runbook.
It opens the disk with this release's code. The original case, with the old release, passes with that step.

**Cost.** None: only texts changed.
