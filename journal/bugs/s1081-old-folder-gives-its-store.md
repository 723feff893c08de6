# S1081: A revoked replica can copy the store of one that runs from an older folder

**State:** open.

**Found by** an independent test of revocations.

**How it showed.** A replica starts from a folder that is older than a revocation, and cannot reach the member that
knows of it. It gives its store to the revoked one.

**Cause.** Nothing that knows of the revocation can reach it.

**Fix.** None. A waiting replica could refuse its store until it has heard every member, but `tielined override` must
lift that when a third is gone for good, and any member may send it. To the old replica, the revoked one with an
override is exactly the lawful survivor of such a loss. Only a word given on its own machine could tell them apart, and
the runbook promises an override from any replica. A running replica that is cut off before a revocation is in the same
position.

**Test.** `TestARevokedReplicaCannotCopyAnOldFolder` shows it.

**Cost.** Give such a folder the present `trust.json` before it starts.
