# L10: a renewal overwrote `monitor.token`

**State:** fixed.

**How it showed.** After a renewal and a restart, the operator's monitoring was locked out.

**Cause.** `enrol accept` always wrote the party's token.

**Fix.** It keeps a file that exists, and so does `party found`.

**Test.** `test_a_renewal_keeps_the_operators_monitoring_token`.

**Cost.** To take up the party's token, delete the node's file first.
