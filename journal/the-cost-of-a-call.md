# The cost of a call

## The problem

At sixty areas the gateways used 113 core-seconds of an ordinary run, or 54 ms a call. The guess was that copies, encodings and large replicated states made up most of that. They do not.

Twelve areas with real solvers cost the same for each area and second: 14.4 core-seconds in 25 s, for 371 calls. A run that only waits would have used about 10 of those. **So a call costs the three replicas about 12 ms, and the rest goes by the second.**

| Share of the gateways' samples, by the goroutine or thread | % |
|---|---|
| Raft's heartbeats and writes | 24 |
| Go's scheduler and its monitor thread, waking and going to sleep | 22 |
| Serving workers' calls and peers' probes | 14 |
| Sending probes | 12 |
| Flushing and checking the database | 7 |
| Taking orders, and the leader's events and effects | 6 |
| The collector | 4 |

A call's floor is two messages at the leader, and at each replica one append, one sync and two exchanges of raft's. At the 0.25 ms that a wake with cold caches costs on this virtual machine, that is about 4 ms, by estimate.

## What was changed

- **A worker writes its own HTTP.** Two thirds of its samples were in Python's interpreter, and `http.client` checks each header that it sends and reads a reply's as an email. The worker only ever posts to our own server.
- **Raft ticks on the common beat.** Its ticker had been reset on a beat, but while the process was busy starting. `strace` showed one that stayed 18 ms late, so each tick was a wake of its own.
- **Less than 1 MiB waits up to 5 s for its flush,** since the log has it. A second with a write to the log needs no test write.
- **A compaction no longer reads the values.** etcd hashed them all, under the lock that writes need, for a check that we do not use. That was B701. The longest wait of a write was not measured again.
- **A large heap may grow by 256 MiB or a quarter,** instead of doubling. By arithmetic, the leader on 1,000 nodes would collect at 1.1 GB instead of 1.7.

| Twelve areas, a solver of 5 ms, three cores; single runs | Before | After | What did it |
|---|---|---|---|
| Workers, idle, cores | 0.060 | 0.039 | HTTP |
| Workers, while a run waits | 0.083 | 0.051 | HTTP |
| Gateways, idle, cores | 0.354 | 0.306 | The tick |
| Their switches a second | 3,820 | 3,070 | The tick |
| Gateways, while a run waits | 0.367 | 0.330 | The tick and the flushes, not measured apart |
| All nodes, idle; waiting | 0.48; 0.55 | 0.41; 0.48 | |
| Gateways, in a run of 200 calls and 2 s, core-seconds | 3.5 | 3.6 | No gain |

## Built and taken out

A leader's probes of its group rested while raft's heartbeats were answered on time, and a late answer hurried them. The column *After* has that. It saved four probes a second, which did not show: waiting cost
the gateways 0.013 cores more than idling before, and 0.024 after. And in the simulator a leader whose links were all lossy stayed 2.5 to 2.9 s in the median (20 seeds), instead of 2.3 to 2.6 s (100 seeds).
On a real cluster one stayed for 6.3 s, where two earlier trials had 4.3 and 5.1 s.

## What stands in the way

**Sixty areas would still idle at about 2 cores, against an aim of 0.5.** That aim is 2 ms a second for each process, or about ten wakes. A follower has ten for raft's ticks and heartbeats alone.

| Option | Why not |
|---|---|
| Rest all probes during runs | Nine in ten lossy leaders are replaced within 3.9 to 4.1 s, against a limit of 5. At one probe a second, the first loss would be seen 3 s later. It would save under a fifth of a waiting service. |
| Half as many heartbeats | A leader could stall for 0.6 s without an election, instead of 0.8. It would save about a sixth of an idle gateway. |
| One beat for a whole group, by the time of day | Followers would time out on the same tick in one election of five, and split the vote. |
| More timer slack for Go's monitor thread | It is what frees the only processor from a sync. |
| Collect small heaps less often | It would save 2% of a gateway's time, for half as much memory again. |
| Send a brief once for each stream | Packing and unpacking whole orders is 8% of the coordinator's samples and 5% of the gateways', and the brief is about half of one. |

**The leader's round misses 80 ms.** With sixty areas of one replica on three saturated cores it was 246 ms, before these changes, which do little for it. The 17 rounds lasted 9 s, and a quarter of the samples are HTTP/2's handling of
messages, most of which are probes and agendas. The method's steps are 17%, or 42 ms, the collector 11%, sending orders 8% and checkpoints 5%. On `case9241_pegase`, encoding checkpoints is 16% of the three replicas' samples, and holds the leader's loop.
About ten of those points went into encoding the whole state, only to find it too large. A run now remembers that. The gain was not measured again.
