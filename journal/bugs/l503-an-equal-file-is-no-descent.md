# L503: an old copy ended a colleague's outage, if it was first loaded unchanged

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** B loaded an outage, and then a file without `outages`, which keeps it. A's old copy equalled that file, and was "up to date". A's next edit ended B's outage.

**Cause.** A folder with the same content as the latest load was recorded as descending from that load's result.

**Fix.** That holds only for the folder which made the load, and its descendants. Any other is told that changes made elsewhere stay, and its next edit meets a conflict.

**Test.** `TestAnOldCopyDoesNotDescendFromOutagesThatAnEqualFileHasKept` failed first.
