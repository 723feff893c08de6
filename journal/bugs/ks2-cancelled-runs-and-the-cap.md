# KS2: cancelled publishing runs get round a cap on what-ifs

**Found by** a review of the limits that the manual only stated.

**How it showed.** An area that declines all what-ifs answers 50 runs that are started and cancelled.

**Cause.** The cap counts only what-ifs.

**Fix.** None is possible by default. The manual promises that a cap never stops a publishing run. An area sees the same whether 50 runs were probes, or a dispatcher's honest
attempts after a trip, and in the second case the 51st is the one that the grid needs. A cap of their own for such runs would be a new option, with that risk.
The dispatcher gets the areas' processor time and the run's trace, with its mismatches, residuals and bounds, but no flows or prices, since a cancelled run has no result.

Nor does it help to slow or count cancellations. A short deadline ends a run just as well, and a dispatcher may instead let it commit, and so see all that a what-if shows.

**Since built** as that option, `tieline what-ifs --unpublished`. A run counts from its admission, and installing its version takes that back. To count it only when it ends would trust the coordinator's word that it has.
A restore keeps the backup's cap, since refusing would stop publishing, and does not count the runs since.

**Test.** `TestAnAreaCanCapTheRunsThatEndWithoutAVersion`.
