# KH17: the checkpoint of the largest meshed run does not fit (open)

**Found by** [arithmetic on the size of checkpoints](../small-checkpoints.md).

**How it showed.** With 300 ties that have reactances, and 384 periods, a failover loses the run's progress. The stated limits admit that size.

**Cause.** The checkpoint is larger than one write to the store may be.

**Fix.** None is built. The run's progress reports it.

**Tried.** To leave out more. Without the attempt that is under way, the test's checkpoint still has 20 MB: 7.9 for the prices, 5.6 for the base version, 4.6 for the agreement and 2.0 for the ties.
Without the base version too, it would by arithmetic still pass 16 MiB at the stated limit. So a fix needs a checkpoint in several writes, which is a new stored format.

**Test.** `TestTheCheckpointOfTheLargestMeshedRunFitsOneWrite` is expected to fail.
