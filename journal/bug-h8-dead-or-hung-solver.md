# H8: a worker waited for ever for a dead or hung solver

**State:** fixed.

**How it showed.** An engine with a process pool or a licence daemon crashed, and its worker never took another job. Nor did one whose engine hung in
`warm_up`. One that hung in `__init__` held its run until the deadline.

**Cause.** The worker waited only for the end of a pipe, which the engine's children kept open. Loading and reading had no limit.

**Fix.** A thread waits for the process itself, and then kills its group and shuts the pipe, which ends a read or a write in any state. An operator's engine that
is loading is killed after `idle_limit_s` without work (by default 60 s), or ten minutes more in all. The worker watches that from outside, so it also covers imports
and compiled code. `__init__` and `network` are interrupted like any other call.

**Tests.** The last two in `tests/area/worker/test_lane.py`, and `test_an_engine_that_hangs_while_it_reads_its_file_is_stopped`.

**Cost.** An engine that rightly waits for over a minute while it loads needs a higher `idle_limit_s`. A daemon that has left the process group is not killed.

**A second reader** read the fix and found no way round it, but ran no new case.

**A third reader** ran engines in a real cluster that crashed while a child in another session held the pipe, exited with status 0 beside a child, and stopped themselves. Each run committed.
An engine whose `__init__` hangs in compiled code while it holds the interpreter's lock still keeps its run until the deadline unless `idle_limit_s` is set, as [any such call does](../docs/solvers.md).
