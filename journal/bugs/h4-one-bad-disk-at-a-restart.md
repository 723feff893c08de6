# H4: one bad disk kept a restarted group down

**State:** fixed.

**How it showed.** Two replicas restarted with good disks, and waited for ever for a third that kept running with a damaged file (a), or
whose `data_dir` had come back read-only (b).

**Cause.** (a) A damaged replica repaired itself only once the others voted, and they needed its report or its copy first.
(b) Opening the directory wrote to it, and a replica that could not open it gave no report.

**Fix.** (a) It also starts again when no leader can be elected, every member is in reach, and a majority without it has readable disks. It then
reports itself as blank. That holds from the moment that etcd starts. (b) Opening and inspecting need no write, so a
read-only replica reports what it really holds, and can be copied from. That is safer than calling it blank. A directory that cannot be opened at all is
reported as blank, unless another process has it, or this one lacks memory or descriptors. A waiting replica now prepares its next state without
shutting out those who copy its present one, so a write that hangs there holds nobody up.

**Tests.** `TestAGroupComesBackThoughTheOnlyMemberThatKeptRunningIsDamaged`, `TestAColdGroupTakesItsStateFromADiskThatIsReadOnly` and
`TestAColdGroupComesBackThoughOneDataDirectoryCannotBeOpened` fail without the fix.

**Cost.** A directory that cannot be opened counts as one of the group's bad disks, as an empty one does.

**A second reader** found two more ways in which one disk kept a group down, and fixed both (`replica/awaited.go`).

- **A replica whose disk hung could not start again,** as the first fix had it do. The kernel replaces a process only once all its threads have left their
  waits. On a frozen file system it fell silent, and its two restarted peers waited until the thaw. It now *retires* instead: it reports its log, and sends its
  database's last commit, neither of which needs a write. It serves nobody else, and restarts when the disk answers. On the same frozen disk, the peers took a write 6 s after their start.
- **A replica whose reads hung in its inspection gave no report.** It now first reads its files through in short steps, each of them timed. If one step takes 30 s it reports
  itself as blank until that ends. So does a retired replica, and one that is sending its state while it waits.

`TestRestartedMembersCopyFromOneWhoseDiskHangsWithoutItsRestart`, `TestRestartedMembersGoOnWithoutOneThatCannotEvenRead` and
`TestAColdGroupComesBackThoughOneDiskHangsInItsFirstInspection` fail without this. It costs one more pass over the files at each start, and two more private fields
of etcd. A disk that gives nothing for 30 s now counts as one of the group's bad disks.

**A third reader** made a read hang only after that pass, in the inspection itself, and the group stayed down. The timed pass is now repeated every 30 s while
an inspection lasts, so it meets the same hang, and the replica reports itself as blank about a minute after that began.
`TestAColdGroupComesBackThoughOneDiskHangsOnlyAfterItsFilesWereReadThrough` fails without this. It costs one more pass for each 30 s of an inspection.

**A fourth reader** made a disk hang after its replica had chosen a state, while etcd opened that. The replica then gave no report at all, so its two peers, once restarted,
waited for ever. It now reports itself as blank after 30 s, and 30 s more for every 256 MiB, and starts again if the disk then answers.
`TestRestartedMembersGoOnWithoutOneWhoseDiskHangsAsEtcdStarts` fails without this. A disk that is so slow at every start now counts as a bad one.

**A fifth reader** found that this kept a replica down for ever if its disk was merely that slow, even in a group of one: it opened its database, started again, and was as slow again. It now goes on unless another
member has really been told that its disk is lost. If one has, the next start gets twice the time. `TestAMemberThatIsSlowToOpenItsDatabaseGoesOnIfNobodyWaitsForIt` fails without the first, and the test above now checks the second.

**Another reader** ran that with real processes, one second of patience and an opening that hung. If the other two kept their leader, the replica went on without a restart. If they restarted and asked it, they committed without it,
and it started again once, with two seconds, and served the latest version.
