# B72: A replica's certificate outgrew its limit after some 185 renewals

**State:** fixed.

**How it showed.** An independent tester of the operator's tools found it. After 200 renewals the commands still succeeded, and replaced the working key. The replica then refused to start, since its chain had 8,817 bytes. No later certificate could be smaller.

**Cause.** A replica's certificate had [a name for each generation](../trust.md) since the first, even for those that had been revoked.

**Fix.** It has the last 150. If the card still asks for an earlier one, nothing is signed, and the error says to revoke the superseded certificates.

**Test.** `test_a_replicas_certificate_stays_small_enough_however_often_it_is_renewed`, which failed before the fix.

**Cost.** A party must revoke a replica's old certificates at least once in 150 renewals. A Python client whose card is older than 150 renewals needs a new one.

**A second reader** reran the finder's script, which now stops at the refusal of the 151st certificate, with status 4. With the revocation that the error asks for, three real replicas were each
renewed 200 times, started at the limit and at the end, and committed a run. With a host name of 243 characters, during a rotation, the chain had 7,510 bytes after 300 renewals.
