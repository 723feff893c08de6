# L426: a restore deleted an archive that had given up its first version

**Found by** an independent test of the operator's tools.

**How it showed.** After `lost-through-1` and a restore onto new storage, the files stayed in `restoring/`, and nothing more was archived. The next restore deleted them, with exit status 0. Backups also failed until the mark was made again, and `schedule --after` waited for a version that had been given up.

**Cause.** Whose the files were was judged by version 1, and any failure to read that counted as proof that they were another group's. The mark of [H336](h336-archive-that-has-lost-versions.md) had made that an ordinary case.

**Fix.** They are judged by the oldest version that they have. Files that a restore does not know are moved to `set-aside-*`, and no longer deleted. A backup carries the mark, and followers pass over what it has given up.

**Cost.** A wrong backup's files take space until somebody deletes them.

**Test.** `TestAnArchiveWithoutItsFirstVersionSurvivesTwoRestores`, `TestARestoreDeletesNoFileThatAnotherHasLeftWaiting` and `TestAFollowerPassesOverAVersionThatWasGivenUp`. All failed first.
