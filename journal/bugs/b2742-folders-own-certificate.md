# B2742: `party/`'s own certificate expired without a renewal or a warning

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A person had been enrolled under the folder's own name, `dispatcher`.

**Cause.** Only each name's newest key was looked at.

**Fix.** The certificates that the folder holds are warned of and renewed themselves. The person's is not renewed with
them.

**Test.** `test_a_folders_own_certificate_is_renewed_although_a_person_has_its_name`.

**Cost.** None.
