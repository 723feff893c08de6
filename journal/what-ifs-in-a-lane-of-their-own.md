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
  what [starved them](bug-b20-what-ifs-on-a-saturated-machine.md). The solver loads at niceness 5, once, and a run on a saturated machine pays for that.
- Waiting publishing runs have a third process, at full priority, and get every pause. The coordinator holds back a version that
  would make a more urgent run begin again, which was the reason to deny them.
- A result travels with the request for the next job, and a short job starts no thread for its lease.
