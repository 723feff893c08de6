# L10: a renewal overwrote `monitor.token`

**State:** fixed.

**How it showed.** After a renewal and a restart, the operator's monitoring was locked out.

**Cause.** `enrol accept` always wrote the party's token.

**Fix.** It keeps a file that exists, and so does `party found`.

**Test.** `test_a_renewal_keeps_the_operators_monitoring_token`.

**Cost.** To take up the party's token, delete the node's file first.

**A second reader** went through every place that writes a file, and mended three more in this area, each with a test in
`tests/deploy/test_party.py`. `party found` replaced a `ca.pem`, a `card.json` or an operator's key in its folder, and now exits 2.
An enrolment under another name replaced a replica's key and certificate, and now exits 2, so a replica's folder can no longer
be reused for another node while it has its `node.json`. A renewal replaced a `node.json` that was a link, and a `monitor.token`
that was a link to a missing file. It now writes `node.json` only if a setting changes.

**A third reader** enrolled and renewed a replica, a worker, a person and a party's own folder, and enrolled the first three again after their party was founded anew, all with the runbook's
commands. Nothing was refused.
