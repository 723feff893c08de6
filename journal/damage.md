# One flipped bit

## The problem

A bit was flipped in `replica/claim`, in the database of a running follower. That follower then gave
version 1 as the latest when 4 was committed, in 6 trials of 6 (an earlier trial, on eb95a54).

We had put a checksum on every value and checked it in every read, and believed that enough. But etcd does
not replicate the result of a conditional write. It replicates the write with its conditions, and each member
evaluates those on its own database. The follower found that the leader's claim no longer matched, skipped
every fenced write, and then served records that were old but had perfect checksums.

We looked for every other way in which a file decides what a member applies or answers, and wrote a test for
each. These went wrong on eb95a54 (`internal/platform/replica/damage_linux_test.go`):

| One bit of | What happened |
|---|---|
| The value of any record that a write compares | The member skipped the write, and served the old state. |
| A record's version counter, which "exists" compared | The same. No checksum covered that field, so an inspection passed too. |
| A key on the leader, when a follower had fallen far behind | etcd sent its whole database, and the follower built its index from it. It answered that the key did not exist. |
| The term of the last applied entry, on a stopped member | After a cold start that member seemed to have the latest log. All three lost an acknowledged write. |
| Any record on the leader, during `tielined backup` | (Found by reading the code.) The command replaced the last good backup with one that a restore refuses. |
| An unread record or the log, on the leader | No wrong answer, but a restarted member could not rejoin within the two minutes allowed. |

Damage to a compared record's key, its revision, its place in the file or its framing already did no harm.

## Options

| Option | For | Against |
|---|---|---|
| Check the claim in each read | Five lines, and it cured the reported case in an earlier trial | Any other compared record has the same fault. And the claim can be overwritten by a later one before any read, which hides the skipped writes for good. |
| Write conditions that depend only on which keys exist, which etcd has in memory | Applying a write would never depend on the file | A comparison of values needs a marker key and a second write. It does nothing for the last four rows above. |
| etcd's own corruption check, which compares hashes between members | Nothing to write | It runs now and then, so wrong answers come first. Its alarm stops the whole group. |
| **Check every record at the one place where it leaves the database** | One check for reads and for conditions, whatever is stored in future. A member stops *before* it differs from the others. | etcd has no hook there, so its store is replaced by reflection, and we start etcd without its `embed` package. |

We built only the last (`disk.Guard`). It compares a record's key and revision with etcd's index in memory, and its
value with its checksum. Conditions now use only those three fields.

The other rows are about files that an index is built from, so each is checked before that happens:

- A database that etcd sends to a follower now goes through the same inspection as one copied at a start.
- Each commit seals etcd's bookkeeping, and the records since the last manifest, with a checksum. That is kept inside
  the manifest record. With a key of its own, going back to an earlier release and forward again would have left it
  stale on every member at once, and the whole group would have looked damaged.
- So does a backup.
- A replica that waits to join inspects its disk again every ten seconds.

## Repair

A member that meets damage while it reads or applies must stop at once. It starts again in the same process,
and copies the group's state.

Damage that nothing has read is different. Left alone, it waits for a second bad disk. But to restart for it at
once could stop a group that has another member down, or a lone replica for good, over an old version that nobody
wants. Our first background reading went through etcd, which treats some damage as fatal and so restarted at once after all. It now reads the file
directly. A member that finds such damage by its background reading, or is told of it by one that refused its
copy, hands over the leadership, says so, and restarts only when a majority runs without it.

## The gateway that stayed "ahead"

A gateway that was once told too low a version kept refusing runs until the coordinator's epoch changed. That
was deliberate: a coordinator that is founded anew can reach the same number with other contents. The gateway now
asks every two seconds for its own latest version, and goes on if the coordinator has it under the same key.

## Checking it

The fault harness has a story that flips a bit in each kind of record in turn, under running leaders and followers of every group.
With the check left out of etcd's comparisons (`planted/unchecked-comparison.patch`) it finds version numbers going backwards. With it, 121 flips during 165
versions gave no wrong answer. That run still failed on one count: a what-if missed its deadline of ten minutes. We had given each area one worker,
which a publishing run [owns](../docs/architecture.md#sharing-the-workers), and the load publishes without a pause. One worker made 16 calls for the what-if, and 4,751 for other runs.
We left that as it is, since what-ifs are meant to yield. A run of the final code with the harness's usual two workers an area had 81 flips and 66 versions, and kept every promise.

`TestNoFlippedBitGivesAWrongAnswer` flips bits anywhere in the file, half of them in the pages' own headers. It never saw a wrong answer, but it
ended processes: a damaged page made etcd's compaction fault, in a goroutine that was not ours. That happened twice in a first, unfinished trial. With faults made into
panics there it still happened once in 200 flips, within a second of a start, where etcd resumes a compaction before we can guard it. Such a compaction is now left to the
next one, and 200 more flips (`-flips 200`) then gave no wrong answer and no exit, in 20,402 writes with 120 restarts in place.


## An exit without a reason

In one [fault run](fault-testing.md), a leader exited with status 1 and logged nothing, just after a record was misfiled by a flipped bit. The
suspect was that etcd's fatal messages were sampled: the logging library passed on two of each, and ended the process at the third. That was
corrected in 441d85b, but nobody had shown that a real replica could exit in this way.

`TestAMemberWhoseReadersAllMeetDamageAtOnceRepairsItself` now misfiles a record under a real leader, and sends it 50 reads of that record at once.
With the old logger, the process exited with status 1 in 2 of 30 trials. With the present one it repaired itself in all 30. In both of those exits
the first two readers had logged their messages, so we have reproduced the exit but not the complete silence. For that, the third reader must also
overtake the other two.

We also searched every package that is linked into the daemon for other calls that end the process.

| Way to exit | Finding |
|---|---|
| A fatal message to a logger that discards everything | We give such a logger only to etcd's reader and writer of the log. Their one fatal message is for a file name that cannot be parsed, and arises only while writing, in a folder that we have just created. |
| bbolt's fatal messages | bbolt defines them, but never uses them. |
| Those of gRPC, Raft and Go's `log` | They reach standard error or our own logger first. |
| SIGTERM or SIGINT | **The replica stopped with status 0 and logged nothing.** It now logs `stopping`, with the cause. |
| Any other signal, including the kernel's when memory runs out | Only the parent process, such as systemd, can report it. |
