# H3: one hung disk stopped a group

**State:** fixed.

**How it showed.** With the disk of a leader hung, every run was refused (a, b) or no slot opened (c), while `status` exited 0.
A read waited for as long as the disk did (d).

**Cause.** Nothing looked at how long the disk took. A leader that hung in its log never heard of the election that replaced it, and
kept its workers. One that hung in a flush went on sending heartbeats. A read waited for etcd's lock, which knows no time limit.

**Fix.** There is one rule, in `replica/hang.go`. Each replica times its writes to the log, its snapshots, its reads, the wait for
its database's lock, and a test write each second while it is idle. It tells its peers its longest delay of the last 8 s. It counts
itself as down while it has waited at least 4 s, and five times as long as some peer that is fit to lead. It then ends its term, hands
over, names no leader, and fails each call at once with the reason. A group of one has no such peer, and replicas on one slow disk see like
delays. Delays are counted in the process's own heartbeats, so a pause or a starved process is not put down to the disk.

Each call on the store runs in a goroutine that its caller can leave. The log of `tielined` is written by a goroutine too, because it may
be on the same disk, and the hand-over itself logs.

**Tests.** `TestALeaderWhoseDiskHangsGivesWay` and `TestACallEndsOnTimeThoughTheDiskHangs` fail without the fix.
`TestNobodyGivesWayOnADiskThatIsSlowForEverybody`, `TestTimeInWhichTheProcessDidNotRunIsNotPutDownToTheDisk` and
`TestALogThatHangsHoldsNobodyUp` cover the rest. They hold etcd's locks. The review's scripts hold the system calls themselves.

In a trial on a local cluster we held every `write`, `pwrite` and sync of a leader's files, its log included, then only `pwrite`, and then only `write`, at the coordinator
and at a gateway. The next run committed within 5 s each time, a read there failed at once, and `status` named the replica. With every sync of every replica
taking 0.4, 2.5 or 6 s, for 40 s each under writes, no leader changed.

**Cost.** An idle replica syncs one byte a second, and each call on the store takes a goroutine. A position has a new field. A peer of an
earlier build does not send it, and is taken to have a prompt disk. A follower that takes over 4 s to defragment counts as hung meanwhile.

**A page fault** needed more. The database is mapped into memory. If a page of it cannot be read in, Go's next garbage collection stops the whole
process. The group then treats it as paused and goes on, but that replica could not even refuse a call. No timer helps, since no goroutine runs. We tried having etcd lock the database in
memory. Under the usual limit of 8 MB that failed at the first 27 MB, and without a limit it would need as much memory as the quota.

**So the database is now locked as far as that is allowed,** up to 512 MiB, and a refusal is ignored (`disk/pin.go`). The systemd unit raises the limit.
`TestADatabaseIsKeptInMemorySoThatNoPageHasToBeReadIn` fails without that. It checks the kernel's account of the mapping, and not a disk that really hangs. The cost is memory
that the kernel cannot take back. A larger database, a lower limit, the second after the file has grown or been replaced, and the program's own pages are not covered.

**A second reader** froze the file system under a replica with `fsfreeze`, which unlike the review's scripts holds a thread so that nothing can end it. That broke
the restart of a hung replica: see [H4](h4-one-bad-disk-at-a-restart.md). The reader also wrote the test above.

**A third reader** showed that a follower whose database alone hung kept every new write in memory. A member now drops raft's messages, and stops raft's clock, once it has
received 64 MiB since its oldest unapplied entry was committed (`replica/backlog.go`). It catches up afterwards by the log or by a snapshot, and
`TestAFollowerWhoseDatabaseHangsKeepsNoBacklogInMemory`, which fails without the fix, has a case for each. The cost is one more private field of etcd, and that from then on the
member no longer counts towards a majority.

**A fourth reader** found that nothing but `ulimit -l` bounded the locking. Root is exempt from that, and the systemd unit allows 1 GiB. So many replicas on one machine, or one under a small memory limit, could lock all the memory that there was.
A replica now locks 1 MiB at a time, and stops once all locked memory reaches a quarter of the machine's, or of a control group's limit. That also locks what `ulimit -l` allows of a larger database, of which the kernel used to refuse the whole.
`TestNoDatabaseIsLockedInMemoryThatIsScarce` checks this against made-up accounts of the kernel. No replica was run under a real limit.
The backlog's limit has one more cost: if the databases of a majority each stall for 64 MiB of writes, as two large defragmentations might, the group waits for one of them.
With that limit cut to 64 KiB, 16 writers and 13 stalls of up to 3 s in random members' databases, every member had all 6,944 acknowledged writes, and none restarted. The replaced test of the backlog is stricter than the one that showed the bug.

**A page that is not locked** is now dealt with by one thread that stands outside Go's scheduler (`replica/frozen.go`). If no goroutine has run for 3 s of that thread's own time, and Linux has said for half of that time that some thread is in
a page fault, it shuts down every TCP connection of the process, and closes each new one. Callers then fail at once, and the replica carries on without a restart if the page arrives. A pause does not count, and nor does a lack of processors.
`TestAReplicaAnswersThoughAPageOfItsDatabaseCannotBeReadIn` was the expected failure, and now also limits a later call to 4 s. It and `TestAReplicaCarriesOnOnceThePageHasArrived` fail without the fix. Both withhold the page with `userfaultfd`. No real disk was hung.

| Not done | Why |
|---|---|
| Kill or restart the process from outside | Its sockets stay open while any thread waits for a write, and on a hung disk one soon does ([H4](h4-one-bad-disk-at-a-restart.md)). A disk that is merely slow would cause restarts. |
| Read each page in by a system call first | bbolt has no hook for it, so it would have to be forked. |

It costs a thread and five wake-ups a second, and it uses the runtime's `entersyscallblock`, which Go keeps for such users. The caller sees a closed connection, and not the reason. The 3 s count from the freeze, which
may come some time after the fault. A machine that swaps so badly that the process stands still for 3 s has its connections closed too. The thread's own code could itself have to be read in, if the program is on the hung disk.

**A fifth reader** made that thread raise a false alarm. Of two busy replicas that were paused for 300 ms at a time and ran for at most 50 µs between, both had a sound connection closed. One look at the threads was enough, and a brief fault, or a thread that is being paused,
looks like one that hangs. A fault must now be seen at every beat for 1.5 s, which does not delay the answer to a real one. `TestOnlyAPageFaultThatLastsClosesTheConnections` fails without that, and the same ten patterns of pauses then closed nothing.
The tests' replicas now listen as the daemon does. Go's own listener uses multipath TCP where the kernel allows it, which the thread would have passed over. We had no such machine to see that on.
The two tests pass on two cores, are skipped where `userfaultfd` is refused, and fail if nothing is closed. The first is stricter than the expected failure that it replaced. The thread links for arm64 and 386, and without optimisation. No machine was made to swap.

That reader also saw `TestAReplicaCarriesOnOnceThePageHasArrived` fail once on busy cores. For a minute the replica logged that it had no majority, and nothing was closed. By that log some goroutines ran and raft's did not, probably because the fault
began in the middle of a collection. So once a fault has been seen in two seconds in a row, the process now asks Go to stop the world. That is over at once unless the fault hangs, and then it is the whole freeze that the thread knows.
`TestALastingPageFaultClosesTheConnectionsThoughOtherGoroutinesRun` fails without that. The first failure itself was not reproduced. The cost is a look at every thread each second, and that a replica with one hung page now stands still within
about 3 s, and not only at its next collection. Its connections are closed 2 to 3 s after that.

**A reader of the last two changes** (a fault must last, and one that lasts stops the world) found no fault. The replicas' packages passed. The five tests of pages passed twelve times each, on two processors with two busy programs and other tests.
The changed tests keep their limits. The second change has a cost, by reading: while faults are seen second after second, as under swapping, the process stops for the rest of a fault once a second, and not only at a collection.

**What `status` is told** had no test. The tests of a hung leader and of a disk that is slow for everybody now check that it names the disk. The first fails if no replica gives way, and the second if every one does.
