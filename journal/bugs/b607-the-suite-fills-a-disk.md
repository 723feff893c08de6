# B607: the test suite filled the disk

**Found by** CI, which failed at e2ed776a with hundreds of errors from 6% of the Python tests on. Its output stops in mid-line.

**Cause.** The disk had 9 GB free, since earlier runs had not been cleared away, and the suite needed 15 GB. Every cluster's stores stayed until the last test had ended:
10 GB of write-ahead logs and 3 GB of databases. The same commit had passed all its Python tests an hour before, with more room. CI's own error messages were lost, so the full disk is an inference from these figures.

**Fix.** `tmp_path` deletes the stores under it when its test ends. The nodes' logs stay for the report of a failure.
pytest's own retention policy was not used: it would give a later test the same path, and a folder's path is part of what `load` knows of it.

**Test.** Seven upgrade tests leave 26 MB, where they left 2.7 GB. [The long checks](../the-long-checks.md) have the whole suite's peak.

**Cost.** A failed test's stores cannot be opened afterwards.
