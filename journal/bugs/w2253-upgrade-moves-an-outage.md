# W2253: the upgrade put a broken unit back in service

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** An outage without a date or an end, 200 versions on one horizon, and then the upgrade from 01ec76e4.
The unit ran at 300 MW.

**Cause.** The migration took the oldest version whose files were kept for the study's first.

**Fix.** It finds the first version with times by bisection, through the archive. If that cannot be read and the horizon
has rolled, the outage has begun, as the earlier release had it. Format 9 corrects the date in stores that were upgraded
already.

**Test.** `TestAnUndatedOutageCountsFromTheFirstStartHoweverManyVersionsFollow`.

**Cost.** A wrong date that a later file with a `start` has written into the outage stays.
