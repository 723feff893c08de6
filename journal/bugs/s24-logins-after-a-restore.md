# S24: A restore brought back logins that had been logged out

**State:** fixed.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. A login was made, the coordinator was backed up, and the login was logged out. After a restore, its link worked again.

**Cause.** Logins are in the store, and a backup cannot show which of them were ended later.

**Fix.** The write that ends a group's reconciliation deletes all its logins. The page reads none before that write. It is the same for the coordinator and for a gateway.

**Test.** `TestARestoreUndoesNoLogout` failed first.

**Cost.** After a restore, every browser and wall display needs a new link from `tieline login`.

**A second reader** restored a coordinator and a gateway, each of one replica, and kept trying two links from before the backup, of which one had been logged out. Both got 503 while the group waited to be reconciled, and 401 afterwards.
Neither was ever served, and a new login worked. Nothing was found.
