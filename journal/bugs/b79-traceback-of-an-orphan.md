# B79: A solver could write a traceback into the log when its worker was killed

**State:** fixed, as far as its cause is known.

**How it showed.** The last run of [the wider recorder](../promise-checks.md) found four lines in a worker's log that were not JSON, which broke P144. They were the start of a solver's traceback, cut off as the process died.

**Cause.** If a worker dies with a message unread, its solver's connection is reset and not closed. The solver expected only the second. The log does not name the exception, so it is not shown that this was the one.

**Fix.** The solver ends quietly in both cases.

**Test.** `test_a_solver_ends_quietly_if_its_worker_dies_with_a_message_unread`, which failed before the fix. The recorder was not run again, and nobody else has read the change.

**Cost.** None.
