# H1: one run's calculation could hang the coordinator's leader for ever

**State:** fixed.

**How it showed.** The leader spun with its lock held, while raft's heartbeats kept it in place. No run got an outcome. It
happened with an area held beside integer-only engines, and when one area changed its `plans_only` flag during a run.

**Cause.** `branch.advance` steps until a call is open, and the clock stands still meanwhile. A held area answers on the spot, so
a side branch made attempt after attempt in no time. A plan stage that found no engine to ask never ended. Nothing bounded either.

**Fix.** There are three layers.

1. The guards. A held area no longer counts as one that can fix units or plan again. A plan stage that asks nobody ends, and so
   does a side branch whose attempt called nobody.
2. A branch that takes 1,000 steps without a call is given up. The run publishes its best agreement if its prices had converged,
   and is otherwise refused as `coordinator_failed`.
3. A watchdog in `machine.Loop` watches every event, and every calculation for a run, what-ifs included. When one is stuck, the
   coordinator stores that run's refusal without the loop and without the term. The replica then stops in order, so that it hands
   over and may vote again at once, and restarts in place. A gateway's loop is watched too. An event that is stuck outside any
   run's calculation refuses nothing.

The watchdog counts its own beats, each for the processor time that the process used in it, and for at least a quarter of its
length. So work that spins is stuck after 15 s, work that waits after a minute, and a pause of any length is one beat.

**Tests.** `standstill_test.go` in `internal/method` (all three hang on the old code), `watchdog_test.go`, and
`TestACalculationWithoutEndCostsItsOwnRunAlone`, which plants an endless loop in real daemons.

**Cost.** In the last resort other runs pause for 15 s and a failover. Go cannot recover from a stack overflow or a lack of memory, so these still end the process.

**A second reader** made the watchdog condemn sound work in two ways, and fixed both.

- **A large grid.** With ramps and reactances on every tie, one clearing took 0.15 s with 30 ties and 48 periods, but 15 to 25 s with 150 and 96. Without
  reactances, the terms for a slow area with 100 ties took 25 s. `method.LongestStep` now adds an allowance for the grid's size, up to the length of the run.
  An endless loop on such a grid holds the other runs up for that much longer: 37 s in all with 30 ties that have reactances.
- **A busy machine.** A process that got 2% of a core was called stuck after a minute, with 1.1 s of processor time. The watchdog now spins for 25 ms to see
  what share it could have had, and counts idle time by that. The same trial then ran to its end at 100 s, and work that slept was still given up, after 95 s on a busy core.

Endless recursion or allocation would still have ended one leader after another. Work is now also stuck once 64 MB of stacks or 2 GB in all have been added under it.
A planted recursion was caught after 1 to 1.5 s (with the limit at 128 MB), and overflowed at about 2 s, which leaves the time to store the refusal. That replica may still die and
need its supervisor. This was tried in the loop alone, not in a cluster, and a machine with less than 2 GB to spare runs out of memory first.

The tests are `TestWorkIsStuckAtOnceIfTheMemoryRunsAwayUnderIt`, `TestALargeGridIsAllowedTheStepsThatWereMeasuredOnIt`, `TestLargeWorkAndItsEventGetTheTimeThatItWasAllowed` and `TestWorkThatIsStarvedIsStuckOnlyOnceItHasHadItsProcessorTime`. The review's odd answers passed on 600 fresh seeds.

**A third reader** planted faults in the method of a real cluster of three replicas. An endless recursion was refused after 5 to 9 s (three trials), an endless allocation after 6 s (two),
and an endless loop after 24 s. Each time the next run committed and all three replicas were alive. In a fourth trial of the recursion, the script found a replica as a zombie and stopped; we did not establish whether it had died.
A leader that was stopped for 62 s in the middle of a step refused nothing. Nor did a lone one that was stopped and continued so that it had 1.5 s of processor time in 100 s of one step.

The limits on memory could refuse a sound run in three ways, which are fixed. The stacks of 4,000 waiting requests counted as its recursion. So did the garbage of a heap of over 2 GB, as its allocation. And if a what-if ran away
during another run's long step, either was blamed at random; next it was the one that began last, which was still only a guess. Runaway memory is therefore caught later: 64 kB for each goroutine, and the heap's size once more.
The tests are `TestRequestsThatWaitForALongStepAreNotItsMemory`, `TestGarbageBesideALargeHeapIsNotMemoryThatRunsAway` and `TestMemoryThatRunsAwayIsNotBlamedOnEitherOfTwoWorks`, and each failed before.

**A fourth reader** planted a recursion with frames of 8 kB in a real cluster of three replicas. It overflowed within a second, which is before the watchdog's second beat.
In 9 trials a leader died six times, three times before it had stored the refusal, so that the next leader took the run up again. The memory is now also read with every tick, and work
is given up at once if the memory runs away while it is the only run being calculated. The same 9 trials were then refused within 0.3 s, and no replica died. So were one with small frames and,
after 1.5 s, an endless allocation. `TestWorkThatRunsAwayAloneIsStuckBeforeTheNextBeat` tests the new function, so only the trials have a "before". Beside another run's long step, the beats still decide.

**A fifth reader** saw that test fail with the early verdict taken out, but it passed without the call from the watchdog's loop. `TestARecursionIsCaughtWithinATickWhoeverElseIsAtWork` now runs that loop
over a real stack of 160 MB, and fails without the call. It also showed that a recursion had a sound run refused, if that run's step began later. Each calculation now notes its goroutine, which costs 2 µs, and when the memory
runs away beside another run, the watchdog reads from the goroutines' traces which one is deep. This was tried in the loop alone, not in a cluster.

**A heap that runs away beside another run.** Go does not say which goroutine has allocated the heap. So an endless allocation was still blamed on the step that began last, and a sound run could be refused.
Now neither is refused. The leader marks both as suspects in the store, and restarts. For as long as a suspect is open, later leaders calculate for one run at a time, so the runaway is alone when it next runs away, and is
refused then. If it does not run away again, nobody is refused.

`TestAHeapThatRunsAwayIsNotBlamedOnSoundWorkThatBeganLater` is now a test of real daemons, in which two sound runs try to step beside a what-if that allocates. The old code refuses the first of them, and the test also fails if the marks
are ignored. Its memory is only reserved, so it does not show how a machine bears the real thing. The test that expected the guess now expects both suspects.

That costs a second restart, and publishing runs wait for each step of a what-if until the suspects have ended. The mark is the new key `work/RUN/suspect`, which goes with the run's outcome. A leader of an earlier build ignores it, and guesses as before.

**The traces.** While the memory had run away beside another run, the watchdog stopped the process and allocated 64 MB at every tick, to look for a recursion. It now looks only if the stacks have grown, and keeps its buffer.
`TestTheTracesOfAllGoroutinesAreNotWrittenOutAnewAtEachTick` failed before.

**A reader of the suspects** found that their test could fail by chance: it allocated once, two seconds after the step began, so a watchdog that looked later than that saw no growth. The memory now grows until the replica has restarted,
and the test waits on conditions alone. It still fails, by its time limit, if the marks are ignored. The test that expects both suspects is stricter than the guess that it replaced. The daemon's other tests allow no restart: see [T11](t11-survived-panics.md).
By reading, a mark changes only how steps are scheduled, so a failover by itself still refuses no run.

**A reader of that test** finds it as strict, and far from the watchdog's 15 s: it takes 2 s of processor time in all, and 11 s under the race detector. But it could use real memory by chance, since Go clears the whole of an allocation that overlaps used pages.
Three repeats in one process took 2.1 GB. It now allocates in pieces of 16 MB, and gives them back at its end, and they took 96 MB. It still reserves tens of gigabytes of addresses, so it needs Linux's default of overcommitting, and no `ulimit -v`.
In [real clusters](b35-round-trips-before-a-refusal.md), four failovers and restarts with several runs in flight refused none that had time. No memory ran away in those.
The test passed three times on one processor beside six busy programs. In three trials with three replicas, the marks reached the next leader, only the runaway was refused, and a later what-if was again calculated outside the loop.
Those trials let the sound step wait only once: the test's own hook goes by the count of restarts, which a hand-over precedes, and so had hung a sound step under the new leader.

**A gateway's loop** had no test. `TestAGatewayWhoseLoopIsStuckStopsLeading` now makes that of a real daemon spin, and fails if the gateway does not pass the watchdog's verdict on.
