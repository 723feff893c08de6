# L26: enrolling a replica in a worker's folder destroyed the worker's key

**State:** fixed.

**How it showed.** `party enrol --role gateway`, given a worker's folder, reported success. It had replaced the worker's key and kept its `node.json`, so that the folder served for neither.

**Cause.** Only a replica's folder was guarded against another node.

**Fix.** `party enrol` and `enrol accept` reject a replica for a worker's folder, and change nothing.

**Test.** `test_a_replica_is_not_enrolled_over_a_worker`, which failed first.

**Cost.** None. A worker's folder can still be given to another worker, and a person's to another person.

**A second reader** enrolled each of seven holders over each other one. A key was replaced only by that of another worker or another operator, in the same role. No node's key was lost to another role.
