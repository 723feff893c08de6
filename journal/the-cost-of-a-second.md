# The cost of a second

## The problem

At sixty areas the service used a third of an ordinary run's processor time: [230 core-seconds](where-the-time-goes.md) for 2,088 calls. That reads as 110 ms a call, but most of it goes by
the second. A run that only waited used 2.4 cores in the gateways and 1.5 in the workers, which in 40 s is 156 of their 200 core-seconds.

Figures here are for twelve areas with three replicas and 192 periods, and an exact solver of 5 ms a call, on three cores of a busy machine. *Waiting* is a run that one paused worker holds up.

## A worker's calls without gRPC's library

An idle worker makes about four calls a second, and used 14.5 ms a second. gRPC for Python starts a thread whenever a channel gets its first asynchronous call, wakes every 200 ms for each call that is open, and
passes each message through its pool of threads. The gateway already serves the Connect protocol, in which a call is one HTTPS request. So the worker now posts those with the standard library, over connections that it keeps.
Hedging, leases and the rule that a hang-up frees a worker's jobs are as they were. An idle worker uses 4.3 ms a second.

| Single runs | Before | Worker's calls | And faster gzip |
|---|---|---|---|
| Workers, idle, cores | 0.174 | 0.052 | 0.047 |
| Workers, waiting, cores | 0.202 | 0.087 | 0.097 |
| Workers, ms a call | 8.0 | 4.2 | 3.5 |
| Gateways, idle, cores | 0.34 | 0.37 | 0.29 |
| Gateways, waiting, cores | 0.46 | 0.39 | 0.46 |
| Gateways, ms a call | 19.5 | 15.3 | 11.1 |
| Coordinator's three replicas, ms a call | 5.9 | 5.4 | 3.7 |
| Solvers, ms a call | 4.9 | 5.1 | 4.6 |
| An order on the wire, kB | 10.4 | 10.7 | 12.9 |

A call's figures are from six runs with 1,234 calls, and include the seconds that they lasted. The first column's calls and waiting ran under `perf`, and the machine's load varied, so only the workers' gain is well above the noise.

## Orders stay compressed

A [lossy line](many-machines.md#orders-that-fit-the-window) has shown a gain from gzip, so it was made cheaper and not dropped. The standard compressor at its default level was 12.8% of the coordinator's samples, and unpacking 1.3% of
the gateways'. `klauspost/compress` at its fastest level makes an order a fifth longer, which is still shorter than the answer. The lossy line was not measured again.

## Solvers are forked

Loading the default solver takes 2.1 s of processor time: 1.0 to import, and 1.1 for Numba's cache. A worker paid that for its first what-if, its first guest, and after each crash or interrupt.

| Option | |
|---|---|
| The worker forks | It has threads. |
| `multiprocessing`'s fork server | Solvers would be its children, and die with it. It needs a socket in a folder, and one more process. |
| One template for all the workers of a machine | Only this would shorten `tieline up` and the tests. But solvers of different parties would share an ancestor, its environment and its limits, and be outside their worker's control group. Not built. |
| **A template for each worker** | A fork is made through a second one, and the worker adopts it. Signals, exit statuses and the watchdog work as before. |

With twelve workers, the first what-if cost the solvers 0.54 core-seconds, where starting them had cost 13 to 18. Their proportional private memory is 997 MB with one solver each, against 876 before, and 1,127 MB with two.
A sum of resident sizes counts the shared pages twice. An operator's solver is imported after the fork, so it gains only the first second.

## What-ifs wait for seats

No area tells how many workers it has, and that stays so. The coordinator infers the seats from the what-ifs that have got through a round, and lets as many more in, or six. One with an earlier deadline does not wait for later ones.
In the simulator, one worker an area has 9 of 40 taken up. The price is a slower start for large pools: all forty run after three rounds instead of at once.

| 200 what-ifs, one worker an area, single runs | 40 taken up | By seats |
|---|---|---|
| Publishing takes, times as long as alone (medians of 5 and 4) | 1.69 | 1.34 |
| What-ifs done a second | 0.32 | 0.56 |
| The leader's own memory, MB | 431 | 377 |

The first column ran under `perf`, and both shared their cores with a fault test, so this shows no more than the direction. The aim of 1.2 has not been shown.

## What was not done, and what stands in the way

- **What-ifs' rounds are still replicated.** Keeping them in memory was built once, and [made what-ifs start over](bugs/kb4-what-ifs-that-start-over.md) after a failover. The fault harness's *resumes* forbids that.
- **The probes do not rest during a run.** Agendas show only that the coordinator reaches the gateway, and a fault in the other direction, or towards a worker, shows in no message that flows. At one probe a second instead of five, a link that
  loses a quarter of its packets would be noticed after 4 s on average instead of 0.8, by arithmetic, and a leader has 5 s to hand over. The whole difference between waiting and idling is a quarter of the gateways' time.
- **Buffers are not pooled.** The collector is 4% of the gateways' samples in a run and 7% of the coordinator's, and no one caller dominates the allocations' time.
- **The gateways' 2.4 cores remain.** A waiting area uses 35 to 38 ms a second, and its profile is flat: 34% system calls, 15% Go's scheduler and 12% its monitor, and none of our own functions has 5% but the writes to sockets.
  By count, an area sends or receives well over a hundred messages a second, of which raft's heartbeats and the probes are most. One core for sixty areas needs a raft that falls quiet, or a slower failover.

## Failover and faults

| `bench failover`, three areas: the pause, median and worst, in seconds | 01ec76e4 | Now |
|---|---|---|
| A gateway's leader is killed, two runs | 1.18, 1.28 | 1.25, 1.28 |
| It is frozen, two runs | 1.07, 1.07 | 2.10, 2.17 |
| It is frozen, five more | 1.46, 2.19 | 1.15, 2.11 |
| A worker is killed, two runs | 0.44, 0.59 | 0.80, 0.90 |

Both builds have frozen pauses of about 1.1 and 2.1 s. The worker's row is longer, although its whole runs are not (2.0 and 1.9 s). The method has changed between the two builds as well, and the cause was not traced.

Four faults of the partitions' kind broke no promise. A run of stopped, wedged and crashed solvers, with their templates, broke only *prompt*: 60 reads took over 5 s. All began within the 8 s after a cluster of 51 nodes was started on the
same three cores. It was not repeated alone.
