# H2746: An area that had left could never restore its backup

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** After its expulsion, the restored gateway served no plan, for good.

**Cause.** A restore ends by a comparison with the coordinator, which no longer answered the area.

**Fix.** If the backup's last version is one without the area, and no majority of the coordinator answers after 10 s,
the restore ends by itself. Such a store is no member, so it never gives a version as the latest. The first fix waited
for the coordinator to refuse the area's certificates, and a second test showed that a firewall keeps even that from it
(H2923). A backup from before the area left still waits, since silence may only mean that a card has yet to be admitted.
The runbook now has a last backup taken.

**Test.** `TestOnlyAnAreaThatHadLeftEndsARestoreWithoutTheCoordinator`.

**Cost.** If such a backup is a drill's, nothing notices while the coordinator is silent.
