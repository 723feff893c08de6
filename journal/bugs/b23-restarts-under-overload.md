# B23: on an overloaded machine, workers kept restarting their solvers

**State:** fixed. A like failure at 9fd388cc had [another cause](b54-publishing-runs-behind-what-ifs.md). [What was left](#what-is-left-of-p65) ended when what-ifs got [a lane of their own](../what-ifs-in-a-lane-of-their-own.md).

**How it showed.** In [a short fault run](../promise-checks.md#runs-by-others) at 0a19a87, on seven overloaded cores, no new run committed within two minutes.
Three older runs did, so nothing hung. The machine was very slow: the median read of a schedule took 1.1 s. But for about 80 s of the 120, one of the three areas had no solver.

**The cause.** A call that is no longer wanted had one second by the clock to finish. Three times a call missed that, and its solver was stopped.
Each new solver then took 20 to 35 s to load, which takes about a second on an idle machine.

**The fix.** Time in which a solver waits for a processor no longer counts towards that second.

**The test.** `test_an_unwanted_call_keeps_its_solver_if_it_only_waits_for_a_processor` fails without the fix. The overload of that run cannot be made again, and its logs do not say how much
work the three calls had left. So it is not shown that the run would now pass.

**The cost.** On an overloaded machine, a call that really is long keeps a more urgent run waiting until it has had a second of processor time.

## The two other late runs

Their records were first thought to show no time that the system lost through a defect. Neither check was changed, and both runs still count as failed.

- **A refusal 2.09 s after its deadline,** at baad947 on four saturated cores. That deadline was 0.7 ms after the submission arrived. Storing the run took 1.83 s, while the median
  read took 0.26 s and the other submissions 0.6 to 1.5 s. The leader refused it 0.27 s after it was acknowledged, and 34 ms after taking it up.
- **Two what-ifs in [run 15](../promise-checks.md#one-worker-that-is-mostly-down).** A worker needs 3 to 4 s after its launch, so all three areas could solve at once for under 8 s of those 150,
  and never for more than 3.4 s on end. With every worker up, two such what-ifs made 27 rounds in 5 to 7 s. No round was lost, in 18 terms of the coordinator. Loading the background solver at
  a worker's launch would have gained about 2 s, which would not have been enough.

**A second reader** found that the grace had no end for a solver that never gets a processor, such as an engine that lowers its own priority on a busy machine. It now ends after 60 s by the clock.
And a what-if's solver that was paused for its [ration](b20-what-ifs-on-a-saturated-machine.md) still lost its grace, and had to load again on that ration. That pause no longer counts.
`test_an_unwanted_call_that_never_gets_a_processor_is_stopped_in_the_end` and `test_an_unwanted_call_keeps_its_solver_if_it_only_waits_for_its_ration` fail without these.

The reader put P65 back among the known issues, for two of its three runs. In run 15 the logs show that the promise's condition seldom held, so that run is explained. The overloaded run had no witness, and it is not
shown that this fix would have saved it. The late refusal had a witness, which saw no stall then: its only two were 46 s before and 18 s after. Why storing that run took 1.83 s was found when it happened again: see [B35](b35-round-trips-before-a-refusal.md).

**An attempt that was undone.** The solver for what-ifs is loaded only at the first such job, which took about 2 s from the short spells of run 15 and [run 29](../promise-checks.md#one-worker-that-is-mostly-down-again). For a while it was loaded when the worker started.
On three cores of a busy machine, a first what-if was then answered 0.8 to 1.3 s after the worker first asked for a job (four trials), against 1.8 to 2.7 s (three). But the run failed as before, and every worker became [slow to stop](b49-slow-to-stop.md).

**The same kind of run failed a fourth time,** at 5d972531, with that attempt. A what-if had 21 rounds after 150 s, in which there were 106 faults. The solver for what-ifs was now ready 0.5 to 1.4 s after the foreground one, where it had been 3.7 to 6.7 s.
By the record and the logs, P65's condition did not hold for most of that time:

- For 129 s, some area's only worker was killed, stopped or paused. For 8 s more, one was loading its foreground solver.
- The other 12 s came in ten spells, of which seven lasted a second or less.
- In the spell of 3.4 s, a gateway's pause cost the 2.0 s of an election (P66). In that of 2.7 s, a gateway's death cost 1.2 s. For the rest of both, that area's only worker was nearly always solving for publishing runs, which come first.
- In the spell of 2.3 s, one replica of the coordinator was stopped, and two gateways logged that its leader was cut off or slow.

Such a what-if needs 5 to 7 s for 27 rounds when everything is up. The check was not changed, and the run counts as failed.

**Another reader** finds the changed tests as strict as before. The test of a call that waits for a processor had no bound on its grace, and now has that of its own wait. The test of the interpreter's lock
still looks at the hung solver as often, and only spares its successor, whose loading has a test of its own.

## Is P65 broken in the runs with one worker?

A further reader finds that it is not. The promise is that "a run can commit as long as a majority of every group, and a worker in every area, can reach each other". The recorder never tests that condition.
It fails any run that misses a deadline of 150 s. With `--hold --workers 1` it takes some area's only worker down for 8 to 18 s, again and again, with almost no respite.

These are all that it failed under P65 in its four such runs. Each is a what-if. The figures were counted anew from the records, and take a worker as running from its launch, although it then needs seconds to load.

| Commit | Rounds after 150 s | Time in which every area had a running worker |
|---|---|---|
| 5489f1a | 26 | 19 s |
| 4b3ee10 | 18, and 23 | 20 s, and 26 s |
| 4204ead8 | 33 | 26 s |
| 5d972531 | 21 | 21 s |

So the condition was false for at least 82% of each deadline. In the last three runs, all the workers had a loaded solver for only 7 to 12 s, and never for over 3.4 s on end. The what-ifs kept their rounds across the outages.

As a control, the same command was run once without the workers' own outages, on three cores instead of six, with [B49](b49-slow-to-stop.md) fixed. The replicas failed as before, with 162 faults in all. Every promise was kept, with 67 versions.
All 15 what-ifs that were given 150 s and were not cancelled were evaluated, in a median of 8 s and at most 75 s. That is a different workload, so it replaces no run: the four still count as failed by the recorder's check, and that command will probably fail again.

## What is left of P65

**Still broken.** A run can be refused at its deadline while nothing is down, and every worker is idle for most of the time. In `TestARunIsNotRefusedForWantOfAWorkerThatIsMostlyIdle`, each area has one worker and calls of 50 ms, and a round trip to the coordinator takes 0.4 s.
A run of 50 rounds follows one of 230, and each has two minutes. Behind a day-ahead run it commits, by using that run's pauses. Behind an intraday run it is given none, and is refused. The test is expected to fail.
By the same rule of [B54](b54-publishing-runs-behind-what-ifs.md), that is so in a study with a start time, and where calls take a second or more.

To give it those pauses is not enough, since its version would make the more urgent run begin again: `TestARunThatWouldHaveToBeginAgainIsNotOvertakenInItsPauses` fails then. The coordinator would also have to hold its commit back,
and with a start time it would have to negotiate again afterwards. That has not been built.

**Not a defect.** In [the run of 26 nodes on three cores](../promise-checks.md#the-fifth-check), restarted solvers took over a minute to load, while workers were killed every few seconds. A worker asks for no job until it has loaded,
so some area had no worker to reach for most of the time. `TestARunCommitsInTheSpellsInWhichEveryAreaHasALoadedWorker` gives every worker 3 s of life after each minute of loading, and a run with 8.4 s of solving has committed by the end of the fourth such spell.
That shows that such spells add up. It does not show that the run on three cores would pass, and that still counts as failed.

**Not shown.** The overload of the runs at 0a19a87 and 9fd388cc cannot be made again, and neither had a witness of the machine. So it is not shown that they would pass with the fixes of B23 and B54.
Two [later short runs](../promise-checks.md#runs-by-others-since-the-fifth-check), which had those fixes, also committed no new run for two minutes, on two and on twelve overloaded cores. They had no witness either, and count as failed.

One more short run failed so at 8a74fe37, on twelve cores that had 16 processes of the Python tests and other tests besides. It has a witness: the machine's load average rose from 140 to 250, and its processor pressure was about 70%.
Solves of 10 ms took 0.15 to 0.5 s. Three runs that had been submitted earlier committed in those two minutes, and no later one did. The harness then stopped before its last reads, so the checker also reported as broken the promises that rest on them. It counts as failed.

## Tests that no longer exist

- `test_an_unwanted_call_keeps_its_solver_if_it_only_waits_for_its_ration` has given way to `test_an_unwanted_call_keeps_its_solver_if_it_is_only_paused`.
