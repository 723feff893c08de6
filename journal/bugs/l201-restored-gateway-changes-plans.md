# L201: a restored gateway gave committed versions another plan

**Found by** an independent test of the operator's tools.

**How it showed.** A unit had 0 MW in two missed versions before a restore, and 200 MW after it. The archive refused the second plan, and archiving stopped.

**Cause.** The restored gateway made those versions' plans from its backup's standing plan, and so never asked its archive.

**Fix.** A restored gateway uses no standing plan. A missed version has its archived plan or none, like any other since the backup.

**Tests.** `TestARestoredGatewayGivesAMissedVersionItsOwnPlanOrNone`.
It fails if a restored gateway both marks missed versions and keeps its standing plan. With only the first undone, it passes.
