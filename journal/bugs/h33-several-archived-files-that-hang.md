# H33: four archived files that hung made the others unreadable

**State:** fixed, in two steps.

**How it showed.** The developer who [limited one path to 16 turns](w1-carried-state.md) noted that four paths could still hold all 64. With eight pipes in place of files, each tried 16 times, a sound file could not be read.

**Cause.** A read of a file that hangs cannot be interrupted, so it keeps its turn, and every later try takes another.

**Fix.** There are 64 spare turns, of which a path may hold only one. However often a file is tried, it leaves 63 of them to the others.

**Test.** `TestAFewFilesThatHangLeaveTheOthersReadable`, which failed first.

**Cost.** A folder that hangs can hold 128 threads instead of 64.

**The rest.** Each file that hangs holds a thread, so any limit on threads can be reached: 128 such files still blocked the others. A spare turn now reads in a child process,
which is killed when its time is up, so the turn comes back. There are 32 of them, and they are taken only after 100 ms without an ordinary turn.
`TestAnyNumberOfFilesThatHangLeaveTheOthersReadable` had been expected to fail, and passes. It replaces the test that wanted a sound file to be unavailable, and also checks that no file is wrongly called missing.
A file system that lets no process die, unlike NFS, can still hold every turn. The tests use pipes, and no network mount.

**A second reader** read how the turns are taken and given back, and found no way to leak one, or for one path to hold two spare ones. The three tests of files that hang had the same outcome four times in a row on a busy machine. It was not tried on a real cluster.
