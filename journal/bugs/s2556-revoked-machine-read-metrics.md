# S2556: A revoked machine still read its area's metrics

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** A revoked worker's `monitor.token` opened the gateway's `/metrics`, even after a rotation.

**Cause.** Every node was given the party's one token.

**Fix.** A node gets a token of its own, which ends in the SHA-256 of the party's, and takes either. So Prometheus still
needs one token, and no node has it. A second file for the digest was rejected: whoever replaced `monitor.token` would
have left the old token valid. Changing the token at each revocation would have broken the monitoring each time.

**Test.** `test_a_nodes_token_opens_no_other_node`.

**Cost.** Nodes that an earlier release enrolled have the party's token until it is replaced, as the runbook describes.
A machine that Prometheus goes on calling sees the token, as with any bearer token.
