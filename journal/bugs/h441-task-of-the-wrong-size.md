# H441: a task of the wrong size reached the solvers

**Found by** a reader of the earlier fixes, as a lead.

**How it showed.** The lead was a `FixTask` without terms that corrupted the heap. Ten tries, with 12 to 600 units, did not repeat that. But a gateway passes such a task on,
and it got as far as the solvers' arrays. One with a single net weight for 96 periods was even answered as solved.

**Cause.** Only the tables' sizes were checked, and only by the way.

**Fix.** Before anything else, the worker goes through every field of the task by its descriptor, so a new list is checked too. A state must have the sizes of the task's brief.

**Test.** `tests/area/tasks/test_malformed_tasks.py`, which fails on the old code.

**Cost and limits.** The check reads each number once, as before. Finite numbers of any size still pass.
