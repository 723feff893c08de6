# S201: a replaced machine kept its further workers

**Found by** an independent test of the operator's tools.

**How it showed.** After the runbook's "Replace a replica", the old machine's second worker was still given the area's files.

**Cause.** `move` and `revoke` touched only the replica's name, and `--superseded` only names that had been enrolled again.

**Fix.** A replica stands for every key that was made on its machine. See [the replicas' word](../the-replicas-word.md).

**Test.** `tests/deploy/test_machines.py`.
