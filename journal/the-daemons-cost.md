# What the daemons cost

## The problem

Twelve idle areas with three replicas in each group used 1.1 cores, and a run at that size cost the daemons 15
core-seconds. The first guess was that the runs' cost lay in encodings, hashes and etcd's writes. It does not. In a run
of 60 s with 192 periods, a gateway's own events and effects were 3% of its samples. Most of the rest goes by the second,
whether or not a run does anything: probes, heartbeats, and above all waking up.

An idle gateway replica was switched in 850 times a second, at 39 µs each. `perf` put 26% in Go's scheduler and 23% in
its monitor thread, which sleeps for 20 µs at a time while any goroutine runs.

All figures here are single runs on three cores of a busy shared machine, with `GOMAXPROCS=32`. On it the unchanged
cluster of twelve areas idled at 1.66 cores instead of 1.1. The runs were not alternated, and the load varied, so the
switches are the steadier measure.

## Waking less

Each row adds to the one before. The first has twelve areas, and the others three.

| A gateway replica, idle | ms a second | Switches a second |
|---|---|---|
| Before | 33 | 850 |
| One processor unless the process is busy | 29 | 494 |
| A timer slack of 2 ms | 19 | 188 |
| Five raft ticks a second on the common beat, none of etcd's probes, ours once a second, half the agendas | 11 | 131 |

- The slack in use is 1 ms. With one processor, a blocking `fdatasync` holds it until the monitor has woken twice.
  A thread inherits its slack, and the monitor starts before `main`, so the daemon executes itself again.
- A replica that uses 30% of a processor over 200 ms gets up to eight, for 10 s.
- The election timeout is still 1 s, now five ticks instead of ten. A follower campaigns after 0.8 to 1.8 s of silence
  instead of 0.9 to 1.9 s.
- In a run, a leader still probes each link that it uses five times a second. But one peer makes a majority, and a follower
  need not poll its leader if the leader's probes say when it is troubled. That leaves 27 of an area's 37 probes a second.
- A gateway is idle only on a fresh agenda without runs, since silence may hide one.

**The limit.** The target of 4 ms a second allows about 100 switches at the price above, with no work in them. A wake
takes three, and etcd alone wakes a follower 22 times a second: 12 for its own timers, 5 for ticks and 5 for heartbeats.
So the target is missed, and would need a raft that falls quiet when it has nothing to do.

**Not built.** Resting all probes during runs too, and waking them when an agenda or a write is late, would save about a
quarter of a run's cost, by estimate. It would notice a cut about 0.25 s later.

## The work of a run

| Change | What it removes |
|---|---|
| A what-if's results stay in the gateway leader's memory for its first 20 s | 19 of 21 replicated writes in a simulated what-if of 20 rounds |
| A vote reads a plan only as far as its flows | Parsing the whole plan, on the path of every commit |
| Plans use `klauspost/compress` | Not measured by itself. Files keep the standard compressor, since their limits are stated in its bytes. |
| An agenda causes no inquiry while its news is being applied | Up to three reads of the whole version at the coordinator for each area, after each commit. Found by reading, not measured. |
| Raft keeps about 150 MB of entries in memory at most | Up to 356 entries, which at 150 ties and 192 periods have megabytes each. Not measured. |

A publishing run still stores each result before its answer leaves. A lost state makes the negotiation start over, which
would make a failover slower. A what-if pays that price at most once, since the next leader stores everything.

The operator's list of answered runs must not understate what a coordinator has asked. Writing the count afterwards
would, after a crash. So a write counts 32 calls in advance, and the unused ones are given back.

`frozen.go` stays. Callers' deadlines do not keep its promise for a caller that sets none.

## Where it stands

Twelve areas with pglib fleets and 48 periods. On three cores a run is slow, so most of its cost is that of the seconds it lasts.

| | Wall s | Gateways | Coordinator | Both, above idling |
|---|---|---|---|---|
| Idle before, cores | | 1.20 | 0.23 | |
| Idle now, cores | | 0.37 | 0.07 | |
| A cold run of 349 solves, core-seconds | 15.9 | 10.4 | 3.2 | 6.6 |
| A what-if of 255 solves, core-seconds | 19.4 | 9.2 | 2.3 | 2.9 |

The last column includes the closer probing while a run is open. The aims of 2 core-seconds for a run and 1 for a what-if
have not been shown. Nothing was measured with 60 areas.

`make faults-held-bids`'s 62 faults and 16 of `make faults-partitions`'s kind broke no promise. A coordinator's leader
handed over 4.3 s after it became lossy, and 3.9 s after it became slow. Those were not timed before the change.

## A second reader

### Attempts to break it

Three areas with three replicas in each group, on three cores that were also compiling and testing.

| Attempt | Outcome |
|---|---|
| A gateway's leader is killed, or paused, during two young what-ifs | All four were evaluated. The next term began after 2.8 and 1.5 s. |
| A gateway's or the coordinator's leader is paused as an idle cluster gets a run | Both runs committed. The next term began after 1.4 and 0.8 s. |
| A follower is paused through two runs, and the leader is killed as it wakes | The next term began after 1.9 s, and the next run committed. |
| Twenty leaders each are stalled for 0.5, 0.7 and 0.9 s | 0, 0 and 2 elections. |
| Sixteen faults of `make faults-partitions`'s kind | No promise broke. A lossy leader handed over after 5.1 s, and a slow one after 2.7 s. |
| `up`, `down` and restarts, now that the daemon executes itself | The recorded ids stayed right. systemd was not tried. |

Reading found two faults.

- **A what-if's count could stay 32 too high without any failover.** The correction was dropped if more than eight errands
  were out, if the run ended during a write, or if its own write failed. It is now queued and tried again. After a failover
  the true count is unknowable without a write for each call, so the list now gives a range.
- **An archive did not keep a store of large versions from filling.** By arithmetic, a version with 150 ties, 192 periods and
  120 limits has about 4 MB, and 16 MiB is allowed. A day's 96 fit the quota either way, but the 1,000 that an archive leaves
  need not. It now leaves fewer while the store is over half full.

The simulator's check of lost states had become weaker than it needed to be: it let a new leader lose a state that was on its
disk. It now excuses only one that was never stored.

The coordinator's 1 GB over such a day was not measured, and is tight: up to 512 MB of the database are locked in memory, beside
raft's 150 MB and the run.

### What a waiting cluster does

It sends no flows, and the method takes under 2% of the coordinator's time. About half went into the gateways' probes, eleven
calls a second from each area. Those now share a lasting stream. With that, etcd looks for lagging watches once a second
instead of ten times, three more polls keep to the beat, an unchanged key is not parsed again, and an idle follower probes a worker
half as often. They were measured only together, alternately, with twelve areas.

| | Before | After |
|---|---|---|
| An idle gateway replica's switches a second | 152, 152 | 109, 108 |
| Idle gateways, cores | 0.39, 0.35 | 0.37, 0.36 |
| Idle coordinator | 0.074, 0.066 | 0.063, 0.063 |
| Idle workers | 0.17, 0.15 | 0.17, 0.17 |
| Gateways while a run waits | 0.39, 0.38 | 0.39, 0.50 |
| Coordinator while a run waits | 0.097, 0.092 | 0.079, 0.100 |
| Workers while a run waits | 0.22, 0.21 | 0.23, 0.30 |

The workers hardly changed, so they show the machine's drift. Relative to them, the waiting coordinator gained a fifth and the
gateways a twentieth. The guess that time follows the number of switches was wrong: the empty wakes were the cheap ones. What
remains is a third in Go's scheduler and monitor, and the rest spread over heartbeats and probes that run with cold caches. The
idle target is still missed by more than twice.

A worker's time goes mostly into gRPC's sixteen pool threads. Switching its event engine off by `GRPC_EXPERIMENTS` took an idle
worker from 10.7 to 8.8 ms a second, which does not justify relying on an experiment's flag.
