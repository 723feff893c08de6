# H427: a drill's backup revoked the real replica

**Found by** an independent test of the operator's tools.

**How it showed.** A drill had moved the replica to a test machine. Its backup was restored on the real one by mistake, which then could neither serve nor restore the real backup.

**Cause.** Only a trust file that had forked was questioned. The drill's descended from the real one, and so replaced it.

**Fix.** `restore` refuses a backup whose trust file would replace the replica's and does not accept its certificate. No option overrides that, since the replica could not run.

**Test.** `TestABackupThatRevokesTheReplicaIsNotRestoredOnIt`, which failed first.
