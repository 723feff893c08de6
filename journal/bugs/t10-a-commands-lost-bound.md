# T10: the harness demanded a bound that a restore may lose

**State:** fixed. The system was right.

**How it showed.** `make faults-restores` at 189de89f broke *bounded* for two versions, whose runs said that their bounds were lost in a restore.

**Cause.** Both runs were decided after the backup, and so [may lose their bounds](../../tests/faults/PROMISES.md#with-restores-or-hostile-parties). The harness audits the bound that it heard before the restore, and excused
a missing one only if it first heard of the commit afterwards. But it records only the outcome of a run that it makes through the command line, and then asks the API for the rest. Twice the restore came between those two, 0.3 s after the command had ended.

**Fix.** A missing bound is excused if the restore came before the first reply that could have stated it, and the commit was not known before the backup began. The reason must still name the restore.
Nothing else changed, and no limit, timing, workload or seed. The run was not repeated: its record keeps every promise when it is judged again.

**Test.** `TestACommandsRunMayLoseItsBoundOnlyIfTheBackupLacksIt`, whose first case failed before. Its other two show that a bound in the backup, and one that is missing before the restore, are still demanded.

**Cost.** None.

**A second reader** finds that the check was wrong, and accepts its replacement. It demanded a bound that the documents let a restore lose. For a run that is made through the API, the old and new conditions are the same.
For a command's run, the excuse is wider only by the time until the first full reply, and only if the backup can lack the commit. The test failed with each of three parts taken out: the later reply, the backup's time and the overlap with the restore.
The bound of a run that was excused was not audited, although the command had printed it.

**That gap is closed.** The record now has the bound that a command prints, and that is audited if a restore loses the service's. A command that prints none is excused only if the restore came before it ended, or if an area was held or is integer-only.
`TestABoundThatACommandPrintedIsAuditedThoughARestoreLosesIt` shows this, and that a record without a restore has no such excuse.
