# KH8: workers that load their solvers delay reads (open)

**Found by** [a check of the promises](promise-checks.md).

**How it showed.** For 13 to 20 s after a full restart, reads took over 5 s. A refusal came 2.2 s late.

**Cause.** Each worker loads three solvers, which seems to stall every group on the machine. That is not proven.

**Fix.** None is built.

**Test.** None in the suite. `make faults-storage` showed it on three cores.
