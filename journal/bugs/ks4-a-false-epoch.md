# KS4: one replica's false epoch stopped an area's runs

**Found by** a review of [the limits that were said to have no fix](../limits-without-a-fix.md).

**How it showed.** After one agenda with a higher epoch, a gateway ignored the true leader until its operator ran `forget-epoch`.

**Cause.** It could not tell a false epoch from a true one that the coordinator had lost with its disks.

**Fix.** A gateway still follows a new epoch at once, and then asks a majority of the replicas. A leader claims its epoch before it uses it, so if they know only lower ones, it is false,
and the gateway goes back to theirs. That leader of the gateway then follows no epoch before a majority has confirmed it, so a stream of false ones does no more harm.
A confirmed epoch is stored, and still shuts out a coordinator that has gone back.

To confirm every epoch first would add a round trip to each failover, and would stop an area that reaches only the leader.

**Cost.** One poll and one write at each gateway for each of the coordinator's terms. No run waits for them.

**Limit.** While another replica is down, the liar is needed for a majority, and `forget-epoch` is the way back. [A lying replica can still make an area leave a run](../limits-without-a-fix.md#privacy-and-trust).

**Tests.** `TestOneReplicasFalseEpochStopsNoRuns` and `TestAStreamOfFalseEpochsStopsNeitherRunsNorFailovers` fail without the poll.
`TestAnEpochThatAMajorityHasConfirmedOutlastsTheirOlderDisks` guards the other side.
