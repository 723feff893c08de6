# What-ifs in a lane of their own

**The problem.** What-ifs and waiting publishing runs shared one background solver, and one place in the pool. Keeping both alive took
time slices in the gateway, and rations, beacon files and processor masks in the worker, which read `/proc` twenty times a second.
Four known issues came of it: rations and slices added up (B53), a waiting publishing run lost pauses to what-ifs (B54) or got
none (P65), and it kept the lowest priority once it had the worker (B56).

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| What-ifs solve beside the publishing call, at a lower priority | A worker would run two solves at once, which an engine's licence and the solve floor forbid. |
| What-ifs get only the pauses between rounds | The area that answers last has next to none, so back-to-back runs starve them. |
| Control groups | They need privileges, or a delegation from systemd. |
| Two lanes, of which the worker pauses one | Chosen. |

## The design

- A worker asks for what-ifs' jobs in a second lane, which the pool treats as another worker. It sleeps while no what-if is open.
- The worker stops the what-if's process for each publishing call, with no message to the gateway. One rule of ours remains: after such a
  call the what-if keeps the worker for a sixteenth of its time. The ordinary wait for the next round counts towards that. It is capped
  at 0.4 s, since a worker that is silent for 0.75 s gets a spare. So beside endless calls of 40 s a what-if gets only 1%.
- Between workers the kernel decides: niceness 17 against 5, or weights of 23 and 335. `SCHED_IDLE` has a weight of 3, which is
  what [starved them](bugs/b20-what-ifs-on-a-saturated-machine.md). The solver loads at niceness 5, once, and a run on a saturated machine pays for that.
- Waiting publishing runs have a third process, at full priority, and get every pause. The coordinator holds back a version that
  would make a more urgent run begin again, which was the reason to deny them.
- A result travels with the request for the next job, and a short job starts no thread for its lease.

The simulator found two faults in the first version, both where an idle worker relieves a busy one. A publishing lane took what-ifs, so that
forty of them started cold 320 times in one area. And the lane of a reserved worker took side branches.

## What was measured

Twelve areas of 48 hours, with three replicas and one worker each, on three cores of a busy machine. Like runs differed by up to 1.5 times.

**The slowdown is not shown to be under a tenth.** Three pairs of warm runs, alternately alone and beside 40 what-ifs, took 10.0, 13.5 and 10.9 s
against 13.8, 13.1 and 16.0 s, which is 1.25 times as long. One run of `python -m bench load what-ifs --reads 0` gave 0.62, which is noise.
The likely cause is that the daemons and the workers' parents serve what-ifs at their usual priority, on cores that were saturated already.

That command's 40 different what-ifs took 9.5 core-seconds each, against an aim of 3.6: 4.85 in the solvers, 1.15 in the workers' parents, 2.5 in the gateways
and 1.0 in the coordinator. That includes loading the solvers, and 135 s of the cluster's idling. In a replay of two what-ifs of 21 and 22 rounds, five `confirm` calls an area took 61% of the solvers' time.

| Change | Before | After |
|---|---|---|
| A state's headers are cached, for 600 units | 0.67 ms to write and read | 0.16 ms |
| A plan's units are costed together | 7.7 and 13.8 ms | 2.5 and 7.7 ms, which was lost in the noise of a whole validation |
| Each distinct unit plan is encoded once | 9 ms a plan | 6 ms, and 4 if it is repeated |
| Rejected: probes by plain HTTPS, in the commit "Try sending a worker's probes by plain HTTPS" | 15 ms a second in an idle worker | 11, with twice the connections |
| Rejected: gRPC without its event engine | 20 ms a second | 17 |

Half of an idle worker's time is in gRPC's own threads, and most of the rest in threads that wait for its calls. To reach 1 ms a second, all of a worker's calls would have to leave gRPC.
