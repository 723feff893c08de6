# H4: one bad disk kept a restarted group down

**State:** fixed.

**How it showed.** Two replicas restarted with good disks, and waited for ever for a third that kept running with a damaged file (a), or
whose `data_dir` had come back read-only (b).

**Cause.** (a) A damaged replica repaired itself only once the others voted, and they needed its report or its copy first.
(b) Opening the directory wrote to it, and a replica that could not open it gave no report.

**Fix.** (a) It also starts again when no leader can be elected, every member is in reach, and a majority without it has readable disks. It then
reports itself as blank. That holds from the moment that etcd starts, and for a disk that hangs too. (b) Opening and inspecting need no write, so a
read-only replica reports what it really holds, and can be copied from. That is safer than calling it blank. A directory that cannot be opened at all is
reported as blank, unless another process has it, or this one lacks memory or descriptors. A waiting replica now prepares its next state without
shutting out those who copy its present one, so a write that hangs there holds nobody up.

**Tests.** `TestAGroupComesBackThoughTheOnlyMemberThatKeptRunningIsDamaged`, `TestAColdGroupTakesItsStateFromADiskThatIsReadOnly` and
`TestAColdGroupComesBackThoughOneDataDirectoryCannotBeOpened` fail without the fix.

**Cost.** A directory that cannot be opened counts as one of the group's bad disks, as an empty one does.

**What remains.** A replica whose *reads* hang during its first inspection gives no report, since that cannot be told from a large store on a
good disk. The others wait for it as for a dead machine.
