# H540: colleagues conflict over outages that neither file has

**State:** open.

**Found by** an independent test of [L503's fix](bug-l503-an-equal-file-is-no-descent.md), which caused it.

**How it showed.** One person's file dropped its `outages`, which the gateway then keeps. From then on, two people who copied each other's file met a conflict at every hand-over.

**Cause.** An equal file no longer shows descent from the kept outages. That counts against the next edit even if it states no outages, and so would end none.

**Fix.** None has been tried. L503's fix stays, since that bug lost an outage silently, and `--replace` gets past this one.

**Test.** `TestACopyOfAColleaguesFileCanBeEditedAfterItHasDroppedItsOutages`.
