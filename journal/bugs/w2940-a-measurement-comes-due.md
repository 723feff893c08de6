# W2940: a measurement that came due was taken for no change

**Found by** an independent test of [updates on today's files](../updates-on-todays-files.md). Release 33868b8a did not have it.

**How it showed.** A unit that was too dear to start was measured on at period 4, and a run from 0 did not count that yet. The run from 4 kept the old plan, which stopped the unit. It was 172,000 too dear, with a `gap_bound` of 2,444.

**Cause.** The files were the same, so the version's bound was published again. That holds only if the later run starts from the plan's own state.

**Fix.** The digest of the files also has the periods of the measurements that still lie ahead.

**Test.** `test_a_measurement_that_comes_due_is_a_change`.

**Cost.** A study with a wide gap searches again when a measurement comes due, even one that agrees with the plan.
