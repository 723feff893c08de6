# H433: a replica that moved to another port listened on the old one

**Found by** an independent test of the operator's tools.

**How it showed.** Every step passed, and the replica stayed out of reach.

**Cause.** Enrolment kept an existing `node.json` whole.

**Fix.** `listen` follows the card, unless the operator had changed it. This costs nothing.

**Test.** `test_a_replica_that_moves_to_another_port_listens_there`
