# S568: a `--superseded` that had to wait was reported as done

**State:** fixed.

**Found by** an independent test of [H547's fix](h547-a-blind-revocation-and-a-stopped-replica.md), on real processes. That fix had caused it.

**How it showed.** Two replicas returned while the command was publishing. It waited for the third, but printed "The group has stored the change" and exited with status 0. The old machine rejoined.

**Cause.** The outcome depended on the trust file alone, and not on `revoking.unfinished`.

**Fix.** `revoke` exits with status 4 and `"stored": false` while its own revocation is unfinished. `party status` warns of any, with status 3.

**Cost.** The command must be repeated, which revokes a stopped node's old key at once.

**Test.** `test_a_revocation_that_waits_is_not_reported_as_done`.
