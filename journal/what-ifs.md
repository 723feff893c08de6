# What-ifs that finish, and cost less

Every figure here is from a single trial on a machine that other programs kept at a load average of 50 to 200 on 32 cores.
Processor times are higher than on a quiet machine, and vary by about a fifth.

## Beside publishing runs that never stop

**The problem.** What-ifs got only what publishing runs left, and that could be nothing. `make faults-slow` failed at f168e35 because a what-if
had made 7 rounds when its ten minutes were over. There were four causes.

1. A worker that a publishing run owned was lent only after a second without a job. Most rounds are shorter, so it stayed idle.
2. The slowest area's workers have no pauses at all.
3. Background solvers were paused while half of the machine's processors solved for publishing runs. Twelve areas reach that on 24 cores.
4. A background solver was paused while it loaded, which takes two or three seconds of processor time.

| Option | Verdict |
|---|---|
| The coordinator holds publishing runs back now and then | Not built. It does not know the pools, and would do so even where they have workers to spare. |
| A what-if that has used half of its time is ranked like a publishing run | Not built. Forty of them would then stop a run that publishes. |
| Lend a worker after a pause of 50 ms (1211284) | A gateway looks every 100 ms, so it missed most pauses. |
| **Lend it at once if its last pause was 30 ms or more** | Chosen. In ten short phases beside three what-ifs, those made 35 solves, against none with the rule above. The median round was 1.04 and 1.02 times as long as without them, but single ratios ran from 0.5 to 4.5. |
| **A second for the what-ifs, after they have waited twelve** | Chosen for workers without pauses. A slice is long so that the other areas lend their workers during it. Short ones at different moments would add up over the areas. |

Behind any run but the most urgent, what-ifs wait only 3 s for a slice. A twelfth of one worker is about 110 calls of 0.4 s in ten minutes,
before faults take their part, and a small study can need more.

Four areas of 100 to 130 units with one worker each, publishing runs back to back, and three what-ifs with a deadline of 285 s:

| Calls | f168e35 | Now |
|---|---|---|
| As quick as they are, so that workers are about half idle | None finished, after 1 or 2 rounds. | All finished, in 63 to 111 s with the 50 ms rule. With the present rule they took 171 to 261 s, in a trial during which other load rose, and a publishing round took 1.9 times as long as before it. |
| All padded to 0.3 s, so that workers are never idle (50 ms rule) | None finished, after 1 to 3 rounds. | Two finished, in 188 and 271 s, and the third had made 22 rounds. A publishing round took 1.06 times as long. |

So with one worker that is never idle, what-ifs are slow. A larger share would break the limit of 1.1 on the publishing run.

Background solvers now always have an eighth of the processors, at idle priority. An [earlier trial](scheduling.md#priority-is-not-enough) with a quarter slowed a run
1.32 times on eight cores. **The eighth has not been measured on a quiet machine,** and nor has the cost of lending at once.

## Where a what-if's time went

A profile of four areas of 600 units in four scenarios, at f168e35: 39% in `confirm`, 28% in `keep`, and 26% in `price`. Most of `confirm` was an attempt to hold the
base version's flows after a large change of the weather, which was always thrown away. The method [no longer makes it](warm-starts.md). `keep` was the cold start:
about 110 ms to read the files and build the model, and 200 ms for the first solve.

| Tried | Result |
|---|---|
| **What-ifs with the same inputs in an area share a model, as it was after its first solve** | Kept. The first call fell from 270-400 ms to 7-26 ms. Four models took about 25 MB. |
| **Read a base version's plan once for all runs, and a patched file once instead of twice** | Kept. By the profile that is about 40 ms of a cold start. |
| Skip the solve with a commitment whose capacity is plainly too small | Dropped. We guessed that its extreme prices slowed the next solve, but that one took as long without it, and some plans were dearer. |
| Start cold after a large jump of the prices | Dropped. It halved some solves, and made others two to five times as slow. |
| A tolerance of 1e-6; 15 or 20 passes of the predictor; 32 or 160 columns a pass; dropping idle arcs after 4 or 16 passes | No gain beyond the noise. |

[An earlier estimate](scheduling.md#not-built) gave a shared model an eighth, because it shared only the reading and building, and runs were twice as long.
Publishing runs share nothing, so that their answers do not depend on what the worker did before.

Processor seconds of all twelve areas' solvers, in rehearsals that ran side by side (`--fleet ferc --networks none --seed 10001`, with the load benchmark's scenarios).
The gain is that of the sharing and of the method together. A second validator accepted all results, and the costs differ by less than 0.001%.

| What-if, in this order | f168e35 | Now |
|---|---|---|
| `wind-forecast` | 19.3 | 14.4 |
| `cold-snap` | 28.4 | 17.1 |
| `unit-loss`, the first with the base's weather | 6.1 | 8.8 |
| `tie-outage` | 12.8 | 7.5 |
| Three with another weather in up to three areas | 15.5, 14.9, 15.1 | 8.6, 7.4, 6.2 |
| `wind-forecast` again | 23.4 | 9.8 |
| **Mean** | **16.9** | **10.0** |

Ten seconds is 360 runs an hour per core for the solvers alone. **`python -m bench load throughput` has not been repeated on a quiet machine,** and it also counts the time that workers wait.
On a machine with few cores the daemons matter as much: idle, the 39 of a full cluster and its 24 workers used 3.4 cores, which a profile of six gateways puts mostly in waking threads.

## Side branches on real processes

Two areas of 5 to 8 units, calls padded to 0.1 s, `--good-enough-gap 0 --improve-for 30s`. With six workers an area, three branches ran at once, each on one worker
throughout, and the run took 12 s. With one worker it took 22 s, and no call of the main branch was dropped or overlapped by another.
