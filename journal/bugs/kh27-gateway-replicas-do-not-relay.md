# KH27: an area cannot answer unless one replica reaches both sides (open)

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** Runs are refused if only one replica of a gateway reaches the coordinator, and only others reach the workers.

**Cause.** A gateway's replicas do not relay for each other.

**Fix.** None has been tried. They could relay, as the coordinator's do. That is a new route: a follower would pass on every call of a worker in that worker's name, and the choice of leader would have to count such links.

**Test.** `TestAnAreaAnswersThoughOneReplicaReachesTheCoordinatorAndAnotherTheWorkers` is expected to fail.
