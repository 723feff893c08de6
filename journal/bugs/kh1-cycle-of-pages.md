# KH1: a flipped bit ended a replica by a stack overflow

**Found by** `make faults`, after 294 faults.

**How it showed.** A gateway's process ended with `fatal error: stack overflow` in bbolt's search.

**Cause.** A branch page lists its children by number, and one bit can make that its own number or an ancestor's. bbolt follows such a cycle without a bound:
by recursion in a look-up, and by a loop that fills the heap in a walk. The guard turns panics and memory faults into a restart, but Go recovers from neither of these.

| Option | |
|---|---|
| Bound the depth in bbolt | Exact, but it has no hook, so we would keep a fork of the library that holds all our data. |
| Walk the pages before each call | A second reader of bbolt's format, on every read and write, which a flip just afterwards still passes. |
| A parent process that restarts the replica | Signals and systemd's watchdog would reach the wrong process, and the machine's memory would run out first. |
| **Watch the memory** | Chosen. |

**Fix.** At each heartbeat a replica reads the size of its stacks and its heap. If the stacks have grown by 16 MiB, or the whole has passed its peak by 64 MiB, it looks at its goroutines.
One that is thousands of frames deep in bbolt's cursor, or is found there four times running, makes it start again in place, and copy its group's state.
A cycle that only repeats records uses no memory. The background scan now finds that, by their order. It also reads the whole database before a defragmentation, which would never end.

**Cost.** 0.36 µs five times a second (`BenchmarkLookingForARunaway`), and one more pass before a defragmentation. A store with known damage is not defragmented.

**Limit.** This is a race, which is lost if the stack grows from 16 MiB to 1 GB without the watcher getting a turn. Both are goroutines of one process, so a pause or a busy machine holds back both.

**Test.** `TestACycleOfPagesDoesNotEndTheProcess`. Without the fix, its read and its write end the process as in the fault run.
