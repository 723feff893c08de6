# L1: An archive that is not shared lost versions

**State:** fixed.

**How it showed.** With an empty mount point on each machine, the leader moved old versions to its own disk and deleted them from the store. Losing that one machine lost them.

**Cause.** The leader read back only what it had written itself.

**Fix.** Before a version is deleted, the leader asks the other replicas over the peer port to read its files from their own folders. A majority must find the same
fingerprint. That covers a random serial in each file's header, since otherwise two leaders in turn could each write a copy to their own disk and then confirm one another.
Every replica also looks at its folder every 5 s. What is wrong shows in the log, in `tieline status`, on the page and in `tieline_archive_failing`.

**Tests.** `TestAVersionLeavesTheStoreOnlyForAFolderThatTheReplicasShare`, `TestLeadersThatTakeTurnsDoNotMakeTheirOwnDisksPassForASharedFolder`.

**Cost.** One call to each other replica for each archived version, outside any run. `StoreHealth` has a new field. During an upgrade a new leader archives nothing, and warns, until
a majority has the new release, and a leader of the old release still has the bug. A group of one is its own majority, so it cannot tell an empty mount point from an empty archive until its first version has moved.
