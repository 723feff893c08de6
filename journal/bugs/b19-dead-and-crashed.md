# B19: A majority waits when one replica is dead and another has crashed

**State:** fixed, as a rule, for a crash of the process alone. After a machine's crash the group waits, which is [a limit without a fix](../limits-without-a-fix.md). `TestAfterAMachinesCrashAMajorityWaitsForTheDeadMemberOrAnEmptyReplacement` covers that.

**How it shows.** [Network faults](../../docs/limits.md#network-faults) promises that a run can commit as long as a majority of every group can reach each other (P65). Let one replica of three be dead, and a second crash and
start again with a good disk. The two reach each other, and yet the group answers nothing until the first is back or replaced, or an operator runs `tielined override`. Nothing is lost, and no answer is wrong.

**Cause.** The restarted replica cannot know that its disk is not an older copy, and the dead one may be the only other to have had a write.

**Fix, for a process.** A running replica keeps a *mark* in `/dev/shm`: its life, its term, and where its log ends. It updates that around each write to the log, before it acts on the write. An older copy
of a disk does not bring back an older mark. The next life takes the mark away, and may keep its own log if all of this holds (`rejoin/mark.go`):

- The disk names the marked life, and its log ends exactly at the mark.
- Enough others to make a majority have run since before the crash, and have been called by no other life of this replica.
- Nor has any of those logged an entry by which a leader let another life rejoin. Such an entry now names the life. One of an earlier build does not, and nor does a snapshot, so those must come before the mark.

The last two are there because a mark is out of date if the replica has since run on another machine, or under an earlier build. No witnesses are chosen beforehand, as they are for [an orderly stop](../orderly-restart.md), since a mark can be used only once.

**Tests.** `TestAMajorityGoesOnAfterAProcessIsKilledWhileOneMemberIsDead` kills the leader and the follower in turn under writes, and fails without the fix. In `TestAProcessThatWasKilledRejoinsThoughTheOthersWentOnBeforeTheLeaderDied` the faults come the other way round. `TestAProcessThatIsKilledAndGetsAnOlderDiskWaitsForTheDeadMember`
rolls the disk back on the same machine, once with the earlier life's mark too. `TestRestartsByAMarkKeepRaftSafeAndLive` gives each simulated member two machines, and `TestAMemberThatCrashedGetsAnOlderDisk` loses a write for each of seven steps that it leaves out.
We ran 30,000 of those schedules once, with 230,000 bad disks and 14,600 returns by a mark, and raft stayed safe.

We also killed and at once started the survivors of two groups of a local cluster in turn. In the first trial no run committed for five minutes, and its logs were lost. In a loop of such restarts, 126 rejoined and one
stalled its group in the same way: the trial had started the new process before the killed one had let go of its port, so it ended with `address already in use`. That is probably what happened the first time too.

A first version accounted for a witness's later entries as an orderly stop does, by who had led. That waited whenever the third replica died after the crash, and so the entries now name the life.

**Cost.** Up to two writes to memory for each write to the log, one for each probe of a peer, one more private field of etcd, and a page of `/dev/shm`. A crashed replica's page stays until it or, a day later, another replica starts. Reports and probes have new
fields. A replica of an earlier build sends none, and so is no witness. A machine's memory must not go back in time, as it does when a virtual machine is resumed from a snapshot. That was already so, since the running process would go back with it.

**What remains.** After a machine's crash, the two survivors have the same disks and memory in a history in which going on loses an acknowledged write. [Limits that have no fix](../limits-without-a-fix.md) has the argument, and the ways out
that were considered. `TestBareEtcdLosesAnAcknowledgedWrite` shows what going on costs. `TestAMajorityGoesOnAfterACrashWhileOneMemberIsDead` is the expected failure. A crashed process also still waits in
[a few cases](../../docs/runbook.md#which-restarts-are-safe), chiefly if its witness has restarted too, or if it crashes again before it has rejoined.
A group of five goes on after these two faults.

**A second reader** found no way to lose a write. Real processes in groups of three and five were killed under writes 161 times, with as many others dead as leaves no majority, and every count was checked against 8,767
acknowledged writes. All 97 with an untouched disk rejoined. All 64 others waited: the disk had been rolled back, or was the one from before a life by the same mark, with another `/dev/shm`, in a copied folder or under the build of 5489f1a,
or was as that build had left it. A follower that had been sent a snapshot rejoined, and waited with its disk from before. With that older build as the dead member the group went on, and with it as the witness it waited.
With `/dev/shm` missing, full or read-only, or the folder another user's, open to all, a link or a pipe, a replica warned once and served. It also served after the folder was removed under it. The systemd unit was read, but not run.

The process tests fail without the final rule, without its check of the log's end, and without its count of callers. `disk/mark_test.go` now covers the real files and the order of the hooks, a snapshot's included. The trial that stalled is now
`test_a_killed_process_beside_a_dead_replica_only_pauses_publishing`, which waits for the killed process to end. In a loop of 80 such restarts, a run committed after each pair.
By the code there is one more wait: a mark learns of a witness's restart from the next probe, so a witness that restarted up to a second before the crash may not count.

The changed tests are as strict as before. The three older simulations of rejoining give the same totals over 40 seeds, the simulator's traces of three seeds are the same with its coroutines reused, and the planted bug is the same.

## Tests that no longer exist

- `TestAMajorityGoesOnAfterACrashWhileOneMemberIsDead` has given way to `TestAfterAMachinesCrashAMajorityWaitsForTheDeadMemberOrAnEmptyReplacement`.
