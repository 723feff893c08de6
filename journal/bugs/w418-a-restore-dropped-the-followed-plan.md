# W418: a restore dropped the followed plan that its backup had

**Found by** an independent test of the core on real processes.

**How it showed.** After a gateway's restore, the next run continued the published plan, with a lake that had been emptied.

**Cause.** A restore ends the vote, and the followed plan went with it.

**Fix.** It [outlasts the vote](w412-followed-plan-lost-when-a-roll-is-undone.md), and the next run continues it, unless the latest version is newer than the backup.

**Test.** `TestARestoreKeepsTheFollowedPlanThatItsBackupHas`.
