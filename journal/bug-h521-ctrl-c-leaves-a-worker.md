# H521: Ctrl-C does not end a worker during a what-if's call (open)

**Found by** an independent test of the workers.

**How it showed.** 12 s after SIGINT, the worker, its solver and the engine still ran. SIGTERM ends them all.

**Cause.** By reading, Python waits at its exit for the thread that talks to the solver, whose call nobody stops. A publishing call alone is stopped, and the worker then ends.

**Fix.** None has been tried.

**Test.** `test_an_interrupt_ends_a_worker_during_a_what_if` is expected to fail.
