# KH17: the checkpoint of the largest meshed run does not fit (open)

**Found by** [arithmetic on the size of checkpoints](small-checkpoints.md).

**How it showed.** With 300 ties that have reactances, and 384 periods, a failover loses the run's progress. The stated limits admit that size.

**Cause.** The checkpoint is larger than one write to the store may be.

**Fix.** None is built. The run's progress reports it.

**Test.** `TestTheCheckpointOfTheLargestMeshedRunFitsOneWrite` is expected to fail.
