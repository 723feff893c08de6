# H2208: an outage was rejected as the link returned

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** A cut-off area had an undecided vote, whose run was refused. `tieline outage` waited for that vote's
version, and exited with "version 2: not found".

**Cause.** The client worked out the horizon from the standing vote.

**Fix.** It takes the horizon from `GetArea`, which needs no coordinator. It asks for the latest version only to let the
gateway catch up, and goes on after 5 s.

**Test.** `test_an_outage_needs_no_version_that_the_gateway_lacks`.
