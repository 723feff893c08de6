# S429: a restore dropped a partner's revocation

**Found by** an independent test of the operator's tools.

**How it showed.** A replica was moved with a `party/` that was one `admit` old. The restore exited 0, and the coordinator served an operator whom an area had revoked.

**Cause.** Of two rival trust files the replica's stayed if it had the backup's own revocations and no other partners. The partners' cards were not compared.

**Fix.** It stays only if it has the same partners and authorities, no earlier card, and every revocation of each. Otherwise the restore needs `--refounded`, the backup's file holds, and the next `party` command merges the two, as in [H345](h345-moves-with-a-stale-folder.md).

**Test.** `TestARivalFileCoversAnotherOnlyIfItUndoesNothing`. It calls the new rule, so it cannot run on the old code. The case that showed the bug now stops at the restore.
