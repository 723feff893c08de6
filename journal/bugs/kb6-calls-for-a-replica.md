# KB6: `enrol join` reported other nodes' calls as enrolments that broke off

**Found by** following the runbook.

**How it showed.** After `party move`, it printed "broke off" several times, and then succeeded.

**Cause.** It listens on the replica's port, which the other nodes already call.

**Fix.** A connection that begins a TLS handshake is closed in silence. This costs nothing.

**Test.** `test_a_waiting_machine_does_not_complain_of_calls_for_its_replica`
