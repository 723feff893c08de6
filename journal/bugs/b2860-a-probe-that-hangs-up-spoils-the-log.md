# B2860: a probe that hung up put a traceback into a worker's JSON log

**Found by** running the tests of monitoring in shuffled order. **State:** fixed.

**How it showed.** `test_logs_are_json_lines` failed when it came after the test of strangers.

**Cause.** Python's socket server prints the errors of its handlers.

**Fix.** A lost connection is not logged, and any other error is one JSON line.

**Test.** `test_strangers_cannot_use_up_a_nodes_files` now reads the log.
