# H2930: With an old mark and a dead replica, a restart stopped all backups

**State:** fixed.

**Found by** an independent test of the fixes to the archive.

**How it showed.** No backup could be taken until the replica had been replaced.

**Cause.** The fixes of L2748 and L2800 kept only in memory that every replica had denied the files that were given up.

**Fix.** The folder keeps it, in `.asked-through-N`. A new disk has no such file.

**Test.** `TestAnOldMarkDoesNotMakeARestartNeedEveryReplica`.

**Cost.** One more empty file.

**The script** kills the replica within a second or two of making the mark, before any round of upkeep, and still fails.
The others then cannot know that it lacks the file too. With 7 s between the two, both backups succeed.
