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
