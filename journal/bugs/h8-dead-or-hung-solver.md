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
By reading, an engine whose `__init__`, or any other call, hung in compiled code while it held the interpreter's lock still kept its run until the deadline.

**That remainder** was real: the thread that counts an engine's time needs that lock. The solver's process now tells its worker of each call's limit, and the worker
kills it once that has passed, not counting its own pauses. `test_an_engine_that_hangs_with_the_interpreters_lock_is_killed` fails without this. It costs two
small messages for each call to an engine. A call that holds the lock for 30 s more than twice its `time_limit_s` used to be let off, and no longer is.

**A fourth reader** found that a command has no worker, and so waited for ever for such an engine, and for one that hung in its import or `warm_up`. Yet `tieline conform` promises to find a hang.
A command now arms the timer of Python's `faulthandler`, which needs no lock. `test_conform_ends_though_an_engine_hangs_with_the_interpreters_lock` fails without this in all three places.
The command ends with a traceback and status 1, and without its usual report. The timer goes by the clock, so it also ends a command that is suspended in a call for longer than the limit.
A program of your own that uses Tieline as a library is never ended in this way. The reader also kept the test of the remainder from counting looks while the next solver loads, which on an overloaded machine could have failed it by chance.

**A fifth reader** found that this timer made a new hang. A child that an engine forked inherited the timer without its thread, and waited for ever when it exited through Python, or entered a watched call.
An ordinary child of `multiprocessing` does neither, and did not hang. The timer now stops for each fork, and a child tells no watcher, so that it cannot lift its parent's limit at a worker either
(`test_a_process_that_an_engine_forks_has_no_timer_and_tells_no_watcher`). And a `warm_up` that loaded another engine cancelled its own limit. The outer limit now counts, which is a new case of the test of `conform`. Both failed first.

**A sixth reader** ran an engine that forks in a real worker: with a pool whose child loads an engine, with a child that exits through Python, and with a crash while its child lived on. Each run committed in about a second or less, and no child was left.

## Tests that no longer exist

- `test_lane.py` was removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
