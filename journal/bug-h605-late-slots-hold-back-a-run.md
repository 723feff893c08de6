# H605: slots that cannot be met held back a run for over two minutes

**State:** open.

**Found by** `make faults-events` at fb60d12c, on four cores of a full machine. `make faults-day` ended in the same way on three.

**How it showed.** A run by hand took 145 s, and was in round 18 after 45 of them. Meanwhile each slot of 4 s went ahead of it, and was refused at its deadline. No new run committed for two minutes.

**Cause.** By the logs, runs with earlier deadlines took the workers although they could not finish. That was not isolated. A price call took 42 to 63 ms, as in a run that kept the promise. On six cores `faults-events` passed.

**Fix.** None has been tried.

**Test.** None in the suite, since it needs the whole harness.
