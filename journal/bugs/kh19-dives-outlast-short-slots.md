# KH19: slots of a few seconds can be refused (open)

**Found by** [the benchmarks of deadlines](../deadline.md).

**How it showed.** On two busy cores, 7 of 480 slots of 8 s were refused. That was with an earlier solver, and has not been measured since.

**Cause.** Each area finishes its dive, whatever the time.

**Fix.** None. Dropping the dive was worse.

**Test.** None in the suite. The refusals depend on the machine's speed, and a test that wanted a dive to stop in time would demand what proved worse.
`python -m bench days --seed 3 --areas 4 --generators 10:30 --slot 8 --runs 48` showed it.
