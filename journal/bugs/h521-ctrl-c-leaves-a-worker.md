# H521: Ctrl-C did not end a worker during a what-if's call

**Found by** an independent test of the workers. **State:** fixed.

**How it showed.** 12 s after SIGINT, the worker, its solver and the engine still ran. SIGTERM ends them all.

**Cause.** Python waits at its exit for the thread that talks to the solver, whose call nobody stopped.

**Fix.** The worker stops its publishing call as before, and then exits at once with status 130. The other solvers die with it, as after SIGTERM. To abandon the what-if's call would hand it in as failed, and the gateway should give it to another worker.

**Test.** `test_an_interrupt_ends_a_worker_during_a_what_if` failed first.
