# W205: after a restore, nobody compared a held area's ties

**Found by** an independent test of the core on real processes.

**How it showed.** After the coordinator's restore, a version held both ends of a tie that was out, with 100 MW on it.

**Cause.** A gateway with a standing vote left the ties to the coordinator. The coordinator compared them only if the version listed a vote, and a rebuilt one lists none.

**Fix.** Both always ask `frozen.Covers`.

**Tests.** `TestAfterTheCoordinatorsRestoreAHeldAreasTiesAreStillCompared`.
With the comparison of ties taken out of `frozen.Covers`, its case of an outage fails. That of losses still passes, so it does not show that comparison.
