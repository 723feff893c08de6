# H2746: An area that had left could never restore its backup

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** After its expulsion, the restored gateway served no plan, for good.

**Cause.** A restore ends by a comparison with the coordinator, which refused the area's certificates.

**Fix.** If the coordinator refuses them, no majority answers, and the backup's last version is one without the area,
the restore ends by itself. Such a store is no member, so it never gives a version as the latest. A backup from before
the area left still waits: a refusal may only mean that a card has yet to be admitted. The runbook now has a last backup
taken.

**Test.** `TestOnlyAnAreaThatHadLeftEndsARestoreWithoutTheCoordinator`.

**Cost.** None.
