# The service's share of a run, what a death costs, and memory

## Measuring the share

The aim: all but the solves on the critical path takes under 10% of a run.

| Option | |
|---|---|
| Areas report their solving time to the coordinator | A new figure would cross the border. No. |
| A worker's whole time on a job counts as solving | It hides parsing, packing states and validating, which are about half of the share. No. |
| **Each worker logs a job's time and the solver's part of it** | `bench/main_job.py` walks back through the logs from the last job. |

The walk goes each time to the last job that was solved before this one was taken. Building the
solver's model and choosing where to dive count as solving.

At first, time spent waiting for a solve that the coordinator then goes on without counted against
the service. That was the unexplained share of 8 to 19% with California's units: the coordinator gives
a long dive 3 s, and in one traced run two such waits were 3.6 s of the service's 5.8 s. We had
suspected the size of states, which are 3 kB and take 0.4 ms. Since 32d33bf the bench reports such
waits apart, as `waiting_seconds`.

## Where the time goes

Twelve areas of 300 to 800 units, three replicas a group, TLS, on a quiet 32-core machine. Commits
`20ad837` and `0e99cad` alternately, three times each; medians, with ranges.

| `--fleet`, `--networks`, `--seed` | | Run, s | Service, % | First solve, s | Command beyond the run, s |
|---|---|---|---|---|---|
| ferc, none, 300 | before | 11.1 (10.3-11.3) | 7.5 (6.6-7.6) | 1.61 | 1.02 |
| | after | 10.0 (9.7-10.3) | 7.1 (7.0-8.6) | 1.08 | 0.62 |
| pglib, none, 303 | before | 27 (25-31) | 7.4 (7.2-7.8) | 1.34 | 1.06 |
| | after | 44 (28-47) | 7.8 (4.5-8.1) | 0.91 | 0.69 |
| ferc, all with 120 buses, 305 | before | 57 (48-57) | 2.9 (2.4-3.5) | 3.18 | 1.20 |
| | after | 58 (56-67) | 2.4 (1.9-4.6) | 2.85 | 0.69 |

The second study's runs differ by their course (81 to 117 rounds), which depends on who lags. The
changes alter no number that an area returns, but three runs cannot rule them out as the cause.

The first study's 0.7 s: 0.1 s to fetch and parse the inputs, 0.1 s to validate and encode plans,
0.04 s to submit and publish, and about 10 ms a round. Of those, 4 ms are in the worker, and 6 ms
hold the gateway's replicated write and the one round trip to the coordinator, whose next order is
the only reply to an answer. We kept that write before the answer: it is why a new leader loses no solve.

## What we changed

We expected the replicated writes to be the bottleneck. The share was under 10% from the start, and
the largest cost was hiding among the *solves*, so removing it shortened the run and not the share.

- **Numba's code was loaded in the first solve** (0.34 s). A worker now loads it before it is ready.
- **A full garbage collection took 0.14 s**, mostly over imported modules. They are now frozen.
- **A state was a zip archive**: 1.7 ms a round to pack and unpack, now 0.6 ms.
- **`--out`** imported NumPy after the run and encoded every plan again. It now imports during the run,
  and only checks the plans and adds the version.

Our first reading showed a stall of 0.6 s that was none: a late renewal had made the worker log a
finished job as dropped.

## Once the solves were fast

Runs of 15 to 60 s now take 3 s, and the service's 0.5 to 0.7 s, which used to be 4 to 6%, is a
fifth. **The target is missed in those runs.** One run of 2.6 s and 33 rounds:

| | |
|---|---|
| Fetching, parsing and building the inputs | 0.10 s |
| Two confirmations: assembling, validating and writing a plan, now about 35 ms each instead of 70 | 0.09 s |
| Each round: 2.2 ms in the worker, 1.7 ms to hand in, 3 ms for the replicated write and the round trip | 0.23 s |
| Submission and publication | 0.04 s |

To halve that we would have to give up the write before the answer, or the solver's own process. We
kept both: they are why a leader's death loses no solve and a stuck solver loses no worker.

## What a death costs

`make bench-failover ARGS="-study STUDY"` on the first study at `0e99cad`: three cold runs each, behind the
fault harness's proxies, three clusters at once on the same machine. A pause includes a solve.

| Who dies, and when | Pause, s | Run, s |
|---|---|---|
| Nobody | 1.2-1.8 | 11.4-13.4 |
| The coordinator's leader, killed | 1.3-2.0 | 11.2-13.4 |
| ... frozen | 1.6-1.8 | 11.6-12.1 |
| ... killed in publication | 1.3-1.6 | 12.6-14.2 |
| The busiest area's gateway leader, killed | 1.8-2.0 | 12.2-13.0 |
| ... frozen | 1.5-2.5 | 11.5-13.0 |
| ... killed in publication | 0.9-1.2 | 10.6-11.8 |
| The busiest worker as commitment begins, restarted by `up` | 3.0-3.3 | 13.3-14.4 |
| ... with a spare | 2.8-3.1 | 12.2-13.2 |

A leader costs one election. A spare saves little, since it waits out the 2 s lease and then starts
cold; its worth is that nobody has to run `up`. We left the lease alone: a shorter one would take
starved workers for dead.

With `-slow-area dunmere`, a leader dies half a second before the end of a 40 s solve. The solve was
counted after 40.1 s with no death, 42.2 and 40.7 s with the coordinator's leader killed and frozen,
and 41.2 and 41.1 s with the gateway's (once each, on a busy machine). None was lost.

## Memory

Peaks of resident memory in the 18 cold runs above. The limits are 1,000 MB and 300 MB.

| | Worker and solver, MB | Gateway, MB | Coordinator, MB |
|---|---|---|---|
| ferc | 303 | 56 | 89 |
| pglib | 347, but 666 in the two longest runs | 60 | 136 |
| 120 buses | 356 | 60 | 133 |
| ferc, after 20 runs in a row | 347 | 76 | 138 |
| 120 buses, after 17 | 487 | 79 | 177 |

The last two rows are one trial each of `--more-runs 19` at `c1acee2`, the second cut short. Their
later runs were on unchanged data, and so short.

The 666 MB was the exact search, which built the plain model of the whole area. With 789 units and 120
buses it reached 970 MB, took 10 s, and changed nothing in six trials. Since 0ce1d42 it frees 150
units at most and holds the others at their output: 460 MB and 2 to 8 s in the same trials, one of
which now found a gain.

## The full-size studies at 6e61d77

[Performance](earlier-figures.md#full-size) has the same at 3f80413, where the share is mostly a few points higher and pglib-all-105's
intraday runs are slower. The two commits were not timed in turn, but the baseline took about as long beside each.

| Study | Seconds | Rounds | `gap_bound` | Above the bound | Against central | Central: seconds, proven gap | Service's share, % |
|---|---|---|---|---|---|---|---|
| ferc-none-101 | 2.6, 2.8, 3.1 | 29 | 0.002 | 0.002 | +0.000 | 290, 0.002 | **21, 22, 19** |
| pglib-some-102 | 4.3, 4.4, 4.3 | 38 | 0.019 | 0.017 | -0.144 | 957, 0.16 | **15, 15, 15** |
| ferc-all-103 | 3.6, 4.1, 3.9 | 36 | 0.007 | 0.006 | -0.012 | 550, 0.017 | **16, 16, 17** |
| ca-some-104 | 3.3, 3.5, 3.3 | 39 | 0.031 | 0.027 | -0.340 | 1,021, 0.37 | **22, 22, 23** |
| pglib-all-105 | 3.6, 4.0, 4.1 | 35 | 0.023 | 0.021 | -0.122 | 1,009, 0.14 | **16, 15, 17** |

Intraday runs took at most 36 rounds, with gap bounds of at most 0.035%. Seconds, and their ratios to the cold time:

| Study | New forecast | Unit lost | Tie lost |
|---|---|---|---|
| ferc-none-101 | 1.5-1.6 (**0.52-0.58**) | 1.2 (**0.39-0.47**) | 1.0-1.1 (0.32-**0.42**) |
| pglib-some-102 | 3.0-3.2 (**0.68-0.76**) | 1.7 (**0.39-0.41**) | 1.9-2.2 (**0.42-0.51**) |
| ferc-all-103 | 1.8-2.1 (**0.48-0.51**) | 0.4-0.6 (0.12-0.16) | 1.7-1.9 (**0.46-0.48**) |
| ca-some-104 | 2.4-2.9 (**0.73-0.82**) | 1.8-1.9 (**0.53-0.59**) | 2.1-2.3 (**0.63-0.67**) |
| pglib-all-105 | 2.8-3.4 (**0.73-0.85**) | 1.5-1.9 (**0.41-0.46**) | 1.7-2.2 (**0.48-0.55**) |

With 120 buses, at a load of 20 to 47:

| Fleet, seed | Seconds | Rounds | `gap_bound` | Service's share, % |
|---|---|---|---|---|
| ferc, 106 | 13.5 | 47 | 0.023 | 3.8 |
| pglib, 107 | 35.0 | 79 | **0.117** | 7.7, of which 4.9 (1.7 s) was `waiting_seconds` |
| ca, 108 | 18.2 | 73 | **0.116** | 5.8 |

Deaths in ferc-all-103, at a load of 30 to 83; the median and the worst of three:

| Fault | Pause, s | Whole run, s |
|---|---|---|
| None | 0.4, 1.3 | 5.4, 5.6 |
| The coordinator's leader killed | 1.4, 1.5 | 6.1, 6.3 |
| Frozen | 1.6, 1.8 | 5.6, 5.8 |
| Killed while publishing | 1.2, 1.3 | 5.4, 5.7 |
| A gateway's leader killed | 1.1, 1.3 | 5.0, 5.2 |
| Frozen | 1.8, 2.1 | 6.0, 6.5 |
| Killed while publishing | 1.2, 1.3 | 5.5, 5.9 |
| The busiest worker killed and restarted | 3.0, 3.1 | 8.2, 8.2 |
| Killed, with a spare | 0.4, 2.1 | 4.2, 6.0 |

| Peak memory at 6e61d77, MB | Worker | Gateway | Coordinator |
|---|---|---|---|
| The five full-size studies, after a cold run and six intraday runs | 303-315 | 72-80 | 89-105 |
| ferc-none-101, after 23 runs (`--intraday unit-loss --more-runs 20`) | 329 | 87 | 120 |
| 120 buses, after a cold run | 305-360 | 57-64 | 89-108 |
