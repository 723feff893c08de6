# L347: `--out DIR` deleted a user's own result in `DIR/next-roll`

**Found by** an independent test of [the fix of W233](w233-stale-next-roll.md), before any release had it.

**How it showed.** A version that had been saved under that name was gone.

**Cause.** Any result in that folder was cleared.

**Fix.** Only one without a version or prices is, as `--in-force` writes it.

**Test.** `test_a_version_that_was_written_to_that_folder_stays`.
