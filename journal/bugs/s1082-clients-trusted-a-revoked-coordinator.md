# S1082: An area's clients trusted a revoked replica of the coordinator

**State:** fixed.

**Found by** an independent test of revocations.

**How it showed.** The area's commands took its answers until somebody admitted the service's new card, although the
gateway had long refused it.

**Cause.** Clients knew only the admitted card.

**Fix.** The gateway gives an operator what it has followed of that card, with each exchange of trust files. The folder
keeps the revocations in `coordination-revoked.json`, and clients dial by both. So `party status FOLDER` and the daily
renewal bring them, as they bring the party's own.

**Test.** `test_an_areas_clients_refuse_a_replica_that_its_gateway_knows_to_be_revoked`.

**Cost.** None. Asking the gateway before every call was rejected: a command must work while the gateway is down.
