# KH12: a restore waited for an archive that it did not need

**Found by** a second reading of [the recovery](../commit-certificate.md).

**How it showed.** An area that could not read its archive did not reply to a restored coordinator, although its neighbours had every tie.

**Cause.** It could only have sent those versions as unread, and two unmounted archives would then have made them void.

**Fix.** It sends them as unread, and says why. A version that the others cannot complete then waits for that archive, or for `--give-up`.

**Test.** `TestARestoreNeedsOnlyOneEndsArchiveAndGivesUpNothingWithoutIt`.
Each Go test here was later seen to fail on the commit before the fix.
