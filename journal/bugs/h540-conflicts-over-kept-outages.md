# H540: colleagues conflicted over outages that neither file has

**State:** fixed.

**Found by** an independent test of [L503's fix](l503-an-equal-file-is-no-descent.md), which caused it.

**How it showed.** One person's file dropped its `outages`, which the gateway then keeps. From then on, two people who copied each other's file met a conflict at every hand-over.

**Cause.** An equal file no longer shows descent from the kept outages. That counts against the next edit even if it states no outages, and so would end none.

**Fix.** A folder that had the very file of the latest load may load an edit which states no outages and keeps all in force. It still does not descend from them: the record says `kept_unseen`, so that a second load of the same file proves nothing either. Without that mark L503 comes back, which the random test shows.

**Cost.** One more field in the record of loads. A folder that has only kept an outage needs `--replace` to end it.

**Tests.** `TestACopyOfAColleaguesFileCanBeEditedAfterItHasDroppedItsOutages` failed first. `TestAFolderThatHasKeptAColleaguesOutageCannotEndIt` and `TestNoLoadEndsAnOutageThatItsFolderNeverHad` guard against L503. The latter and the two older random tests passed on 1,000 seeds each.
