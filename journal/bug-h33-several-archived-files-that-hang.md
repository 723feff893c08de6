# H33: four archived files that hung made the others unreadable

**State:** partly fixed. It now takes 64 such files.

**How it showed.** The developer who [limited one path to 16 turns](bug-w1-carried-state.md) noted that four paths could still hold all 64. With eight pipes in place of files, each tried 16 times, a sound file could not be read.

**Cause.** A read of a file that hangs cannot be interrupted, so it keeps its turn, and every later try takes another.

**Fix.** There are 64 spare turns, of which a path may hold only one. However often a file is tried, it leaves 63 of them to the others.

**Test.** `TestAFewFilesThatHangLeaveTheOthersReadable`, which failed first.

**Cost.** A folder that hangs can hold 128 threads instead of 64.

**What is left.** Each file that hangs holds a thread, and a replica with too many threads crashes, so there must be some limit. A larger one only moves it.
`TestAnyNumberOfFilesThatHangLeaveTheOthersReadable` is expected to fail. It also shows that the sound file can be read again once the hanging reads return.
To read in child processes that can be killed would remove the limit where the file system lets them die. That was not tried.

**A second reader** read how the turns are taken and given back, and found no way to leak one, or for one path to hold two spare ones. The three tests of files that hang had the same outcome four times in a row on a busy machine. It was not tried on a real cluster.
