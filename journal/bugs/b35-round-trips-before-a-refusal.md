# B35: a run needed twelve round trips to the store before it could be refused

**State:** fixed, in two steps. A refusal now waits for at most four round trips after its deadline, so it is within 2 s while each takes up to half a second.

**How it showed.** [Twice](../promise-checks.md) `make faults-events` broke *prompt*, with no fault at the coordinator. A run with a deadline of under a millisecond was refused
2.09 s late at baad947, on four cores, and 3.64 s late at b1eb9c5d, on six. The limit is 2 s. In the second, storing the run took 2.63 s, and the leader took it up 0.94 s later.

**The cause.** A deadline counts from the submission's arrival, but a run can be refused only once it is stored and the leader has read it. With a key, that took eight reads and a write at the replica that
was called, and three reads at the leader, one after another. Each is a round trip through the group. On saturated cores a round trip took about 0.3 s: in those seconds the median read of a schedule
at that replica took 0.62 s, and it is one or two reads. Twelve of them are the 3.6 s. One of the reads even looked for the run with the empty id.

It is not a regression: the test counts the same round trips at 5489f1a. A submission takes no number of the audit log, and repeats no conditional write. Nor did latency simply grow with the store. The median read
of a schedule was 6 ms in the first minute, 270 ms in the 20 s around the submission, and 33 ms a minute later. The gateways were as slow as the coordinator.

**What is not explained** is why those six cores were so busy. In the same kind of run at 370d71f the median stayed between 6 and 17 ms. Seven commands of the harness were under way, and three gateways' replicas
were recovering from flipped bits. No solver was replaced for [B20](b20-what-ifs-on-a-saturated-machine.md) in the two minutes before, and the first was replaced only after reads had become slow. But solvers that had been
replaced earlier may have added to the load: they have the foreground's niceness of 5, against the replicas' 0. The machine is a virtual one, and its other cores were busy. Ten minutes later
its host took 23% of all its processors' time, but that was not measured during the run.

**The ration was not the cause.** We later compared the two runs' records. While bits were being flipped, all what-ifs' calls together took 24 s of every 30 in the slow run, and 21 s in the quick one. That is by the clock, so they had at most 0.8 and 0.7 of the six cores.
And in the slow run's last minute no worker had any job, yet the median read still took 75 and 26 ms in its two halves, against 7 ms at the end of the quick run. So the cores were slow without any solver. That fits the host's taking their time, but does not prove it.

**The fix** (`store.Prefetch`). A submission reads all that can change in one snapshot, then the latest version, and then writes. The leader reads the open runs, and then up to four new ones whole. So twelve round trips
have become five. The same conditions guard the write, and one snapshot is stricter than the order of reads that it replaces.

**The test.** `TestARunReachesTheLeaderInTimeToBeRefusedWhenTheStoreIsSlow` counts the round trips, at 0.3 s each. It fails without the fix.

**The cost.** The leader reads a new what-if's grid once more. No format or protocol changes.

**That was not enough.** With it, `make faults-events` [kept every promise](../promise-checks.md#the-third-check) on six cores, but round trips of about 0.4 s still made such a refusal 2 s late.
It happened in a short run with the fix, on three cores, which [failed](../promise-checks.md#the-second-check): a refusal came 3.52 s late, ten seconds after the start and before any fault. Storing the run took 1.92 s, and the leader
took it up 2.03 s later. In those seconds etcd logged four reads that had waited over 0.5 s, and late heartbeats. That run had no witness. Five minutes before it, and just after it, the host took 23% of the processors' time.

**The second fix** (`Ledger.AcceptRefused`). If a run was given less than 5 s, the replica that is called reads the clocks again just before it stores the run. If the deadline has passed, that write
stores the refusal too, on the condition that the version which it says was kept is still the latest. So a deadline of a millisecond is answered in three round trips, without the leader. The worst case
is now a deadline that passes just as the write begins. No design can do without the store, so a store that is slower still will make a refusal later still.

**Its tests.** `TestARunIsRefusedInTimeWhateverItsDeadlineWhenARoundTripTakesHalfASecond` replaces the expected failure, and tries deadlines up to 4 s. It and
`TestARunThatIsOverdueWhenItIsStoredIsRefusedLikeAnyOther` fail without the fix. The first test now stops its clock, so that it still counts the leader's round trips.

**Its cost.** Such a submission asks the clocks twice. It can return a run that is refused already, as a repeated key always could, and the leader's log then has no line for that run. The stored records are those of any refusal.

**A second reader** of the prefetch committed a version on a later grid between each two round trips of a submission. The run's grid was never older than the version that it had seen
(`TestAVersionOnALaterGridBetweenAnyTwoRoundTripsOfASubmission`). Nothing was found.

**A reader of the second fix** found no fault by reading. The refusing write has all the conditions of an accepting one, so a key still gives one run. It needs a majority of the clocks, and without one the run is only accepted.
A deadline that is brought forward is at least a period away, so it need not take this way. Stopping the clock in the first test keeps its count of round trips, and the test that replaced the expected failure has the same limit and more cases.
[A run of the recorder](b23-restarts-under-overload.md#is-p65-broken-in-the-runs-with-one-worker) with the fix had 20 refusals at a deadline and 691 checks of keys under 162 faults, and kept both promises.

**Another reader** ran real clusters on two busy cores. The command, the client and the API submitted runs with deadlines from a microsecond to 5 s, beside three streams of runs with 200 s. Each key was sent twice at once, and once afterwards.
With three replicas, the leader was ended twice, and one clock at a time was wrong by 0.45 s, 3 s or an hour. Of 244 runs, none was refused early or over 2 s late, none that had 200 s was refused, and each key gave one report.
No refusal named a version that had been replaced before it was submitted. With one replica, which was ended twice, the same held of 88 runs, except that three outcomes were unknown while it was down and one refusal was 3.8 s late.
A lone replica that no area had confirmed said so in such a refusal too.
