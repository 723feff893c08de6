# S17: a grant could name the file that its key replaced

**State:** fixed.

**How it showed.** `enrol accept` took a grant whose role had been changed to `ca`, in a party's own folder, or to `../elsewhere`. A role that was a number gave a traceback.

**Cause.** A person's key and certificate are stored under the name of the role, and the grant, which travels, was trusted for that. So it could overwrite the authority's key, or put the new key outside the folder.

**Fix.** A grant is rejected as it is read, unless its role is one of the six.

**Test.** `test_a_grants_role_cannot_name_another_file`, whose three cases failed first.

**Cost.** None.

**A second reader** changed a grant's role to another of the six. A worker's certificate then replaced the operator's, with its key. A grant's party, role and name must now be those of its certificate
(`test_a_grant_must_agree_with_its_certificate`, whose four cases failed first).

**A third reader** had 5489f1a and this build each sign 30 grants: for all six roles, before and after a rotation, and with accents, spaces, `/` and `%` in the names. This build accepted every one.

**A fourth reader** altered each field of a worker's, a gateway's and an operator's grant, in 57 ways. None could name a file. But a monitoring token that was no text, or a trust file without the replica, gave a traceback
after the key had been replaced. Both are now rejected as the grant is read (two more cases of the test above, and `test_a_replicas_grant_must_have_a_trust_file_that_lists_it`, which failed first).
A grant is not signed as a whole, so a new holder has nothing with which to check the trust file in it.

**A fifth reader** read that repair beside `party sign`, and found no honest grant that it refuses: a replica that is not in the trust file is never signed for, and a person's token is the empty text.
A node's grant whose token has been emptied is still accepted. It opens nothing, since a node refuses to start with an empty token file, and names that file.
