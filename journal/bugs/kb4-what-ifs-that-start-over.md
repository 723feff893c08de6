# KB4: a gateway's failover made a what-if start over

**Found by** [a check of the promises](../promise-checks.md), in run 134.

**How it showed.** A what-if went back to pricing after a gateway had changed its leader.

**Cause.** To save writes, a leader kept a what-if's first 20 s of results [only in memory](../the-daemons-cost.md).

**Fix.** A what-if stores each result before its answer leaves, as any other run does. Calls are no longer counted in advance, and the fault harness's *resumes* excuses nothing.

**Cost.** A what-if of 20 rounds makes 21 replicated writes of results at each gateway, instead of 2.

**Test.** `TestAWhatIfResumesAfterItsGatewaysFailover`, which was an expected failure.
