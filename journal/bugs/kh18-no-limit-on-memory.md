# KH18: the daemon has no limit on memory (open)

**Found by** [a run on 1,023 nodes](../thousand-nodes.md).

**How it showed.** The coordinator took 2.6 GB against a target of 2, a worker took 1.9 GB, and the kernel killed three solvers.

**Cause.** Nothing keeps the daemon's memory to a budget.

**Fix.** None. `GOMEMLIMIT` has not been tried.

**Test.** None in the suite. `python -m bench at-scale` showed it.
