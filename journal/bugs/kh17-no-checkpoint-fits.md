# KH17: the checkpoint of the largest meshed run does not fit

**Found by** [arithmetic on the size of checkpoints](../small-checkpoints.md).

**How it showed.** With 300 ties that have reactances, and 384 periods, a failover loses the run's progress. The stated limits admit that size.

**Cause.** The checkpoint is larger than one write to the store may be.

**Fix.** A checkpoint that would pass 15 MiB keeps only the best agreement, and the flows and prices at which pricing ended. The areas' curves are rebuilt from those.
A failover then loses the attempt that is under way and the preference for the base version's flows. An area's equivalent network is stored once for each set of lines in service, and no longer for each period.

**Tried before.** To leave out only the attempt that is under way left 20 MB: 7.9 for the prices, 5.6 for the base version, 4.6 for the agreement and 2.0 for the ties.

**Tests.** `TestTheCheckpointOfTheLargestMeshedRunFitsOneWrite`, at the stated limit, and `TestARunGoesOnFromTheLeastCheckpointAfterAnyAnswer`.
