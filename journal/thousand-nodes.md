# A continent on 1,000 nodes

**In one run, every schedule was valid and met its deadline of 900 s, but the targets were only partly met.** The cold run took 275 s, at a gap of 0.34%.
Six of ten updates took over 120 s, and the coordinator used 2.6 GB. The gateways also changed their leaders 610 times without need.

## The question

With 1,000 nodes, and 80 ms and 1% loss between the coordinator and the areas, does the continental study meet its deadline beside 40 what-ifs,
with three areas at 40 s a call, one absent, and leaders killed in mid-run? The targets are 300 s for the cold run and 120 s for each of ten
updates after new forecasts, with the coordinator under four cores and 2 GB.

One machine of 32 cores and 128 GiB cannot answer it. Forty what-ifs need 14 workers in an area, at three each, and that makes 840 workers
beside 183 replicas. In a trial with three such areas, a worker and its solvers had 690 to 830 MiB of their own. Those served the publishing run too,
so we expected about 500 GB in all. [The last run of 1,000 nodes](many-machines.md) had twelve areas, and another method.

Memory therefore sets the number of machines: 24 with eight cores and 32 GiB for the areas, three with four cores for the coordinator, and one for the clients.

## The set-up

[The commands](../bench/README.md#separate-machines) ran at 48c006a6, on the fresh seed 49000, with 1,023 nodes on those 28 machines.
The study is an ordinary day, without storage, N-1, losses or flow-based rows.

- Every node was a real process with TLS, its own store and the real solver. A slow area's calls were padded to 40 s, which uses no processor.
- Each of the areas' machines had 35 workers and seven or eight gateway replicas.
- The round trip between the coordinator and the areas was 80 ms, and 1% of packets were lost each way. Those routes had packets of 1,500 bytes, and CUBIC. The clients were near to both sides.
- The machines were virtual, on AMD EPYCs that can differ by a factor of two. Their traffic went through tunnels, which use their own cores.
- No area can be absent from a cold run, since its standing vote comes with the first version.

## The result

There was one run, which held the 212 cores for about 36 minutes. Misses are in bold. An update's gap is against the best schedule that keeps the absent area's flows.
The leaders that were killed were those of the coordinator, of a slow area and of a quick one. They died together, 30 s into the run, and were restarted 20 s later.

| Run | Fault | Seconds | Rounds | Gap, % | The slow areas' `plan` began at, s |
|---|---|---|---|---|---|
| Cold | Leaders killed | 275.1 | 95 | **0.337** | 20 |
| Update 1 | The absent area's gateways killed, until after update 10 | 113.9 | 30 | 0.078 | 54 |
| 2 | | 70.9 | 23 | 0.071 | 7 |
| 3 | Leaders killed | 76.9 | 28 | 0.057 | 7 |
| 4 | | **136.2** | 26 | 0.059 | 29 |
| 5 | | **120.4** | 25 | 0.059 | 19 |
| 6 | Leaders killed | **120.04** | 26 | 0.060 | 16 |
| 7 | | **139.7** | 30 | 0.062 | 23 |
| 8 | | **124.0** | 25 | 0.068 | 27 |
| 9 | Leaders killed | 97.1 | 23 | 0.074 | 16 |
| 10 | | **130.9** | 26 | 0.060 | 21 |

| | |
|---|---|
| The coordinator's three replicas, each in its busiest ten seconds | 2.00, 1.95 and 2.16 cores. Their means were 0.65 to 0.74. |
| Their peaks of resident memory | 1,988, **2,642** and **2,451** MB |
| A new leader of the coordinator took office | Within 2 s, all four times |
| What-ifs beside the updates | 127 were evaluated, in 156 to 677 s with a median of 287 s. None was refused. Those open at the end were cancelled. |
| What-ifs beside the cold run | None of the 40 had ended after 285 s, when they were cancelled. |
| Reads, and the slowest 1% | 2,840 and 227 ms in the cold run; 8,724 and 778 ms in the updates. None contradicted another or a version. |
| The largest gateway and worker, at the end | 352 MB and 1,887 MB |
| The areas' machines, during the updates | 35 to 59% busy |

The validator and a second checker that shares no code with it accepted all 11 versions and all 127 what-ifs. A what-if has no plan for the absent area, and the second checker
was excused that one file. Prices were not judged.

This is one seed. On one machine, three slow areas on seed 43050 were [refused at 300 s](../README.md#known-issues), so the cold run's 275 s does not hold for every study.

## What went wrong

None of these is fixed.

**Gateways kept handing over.** In 24 minutes, 53 of the 60 groups handed over 610 times in all, and a relay was opened 6,403 times. At a hand-over the leader's usual round trip
to the coordinator was 390 ms in the median, and its successor's was 84 ms. Both were about 5 ms or less from their peers and workers, and all replicas had the same delay and loss.
So it is leading that makes a replica seem far away. We infer that a leader's probes queue behind the orders and answers of 41 runs on the same connection, while a follower's is idle.
Loss kept TCP's window at 2 to 16 packets in the connections that we looked at. The first thing to try is a connection of their own for the probes.

**Rounds became slow.** The solvers do not explain the late updates: a `settle` call took under 0.1 s in the median throughout. But a round of `settle` took about 0.7 s in updates 1 and 2,
and over 3 s in updates 5, 7 and 10. The slow areas' one call also began later. The hand-overs and the full connections are the suspects.
We made no run without what-ifs or without loss, so we cannot say what each costs. A publishing run's messages are sent first, but cannot pass what TCP has already taken.

**Update 4 treated the slow areas as quick.** It sent each a `price` call, and dropped that after 20 s. No other update did so, and the cause was not traced.

**The coordinator's memory.** Near the end the leader had 2,577 MB resident, with a heap of 1,188 MB that was due to be collected at 1,739 MB. Each follower had about 1,100 MB, with a heap of 450 MB.
The store, which is mapped into memory, had 440 MB. The daemon sets no limit for Go's collector, and we did not try `GOMEMLIMIT`.

**Our estimate of the workers' memory was too low.** Each of the areas' machines was left with 5 GiB or less, and on one the kernel killed three background solvers. No run failed for it.
Use no fewer machines.

**The benchmark reported three faults.** It read versions 2 to 4 as soon as the absent area's gateways were ready again. That area did not give their plans within the 3 s that a client allows it,
presumably because it was still installing ten versions. So the second checker missed a file in each. Two minutes later we read all eleven again, and both checkers accepted them whole.
`at-scale` should wait until the returned area serves the latest version.

## Trials on one machine

Both had three areas with one worker each and three what-ifs, on three cores that much other work shared. They tested the scripts, and their times mean nothing.
The first, with full-size areas, was ended by our own limit of ten minutes in its third update, so nothing was checked.
In the second, with small areas, both checkers accepted three versions and a what-if. Two more what-ifs were refused at a deadline of 60 s.
It also showed a negative mean for a replica's processor use, because the benchmark had not allowed for a restart.

## Again, with what-ifs on a connection of their own

[The question](what-ifs-beside-the-main-job.md#the-question-for-many-machines) was put once more at 10058fc6, to 1,023 nodes on 28 machines with 212 cores, for 14 minutes. The study had seed 145900. The distant routes again had
80 ms, 1% loss each way, packets of 1,500 bytes and CUBIC. Three areas took 40 s a call. The updates ran beside 40 what-ifs, with one area absent. Leaders were killed in the cold run and in the third update.

| | Before | Now | Target |
|---|---|---|---|
| Cold | 275 s, gap 0.34% | 84 s, gap **0.13%** | 180 s |
| Updates | 71 to 140 s | **81**, 71, 60 and 66 s; gaps to 0.07% | 75 s |
| Hand-overs without need | 610 | **1** | None |
| The coordinator's own memory | 2.6 GB with its store | **1.9 GB** | 1.5 GB |

The first update includes the 15 s in which the area is found to be absent. A second checker accepted all five versions. The hand-over followed a line whose round trips had risen to 0.4 s. One more was tried as its leader was killed.

**The what-ifs paid for it.** Only three ended in the five minutes of back-to-back updates, against 127 in the longer run before. With a run every 15 minutes they would have the rest of the time, but that was not measured.

**Two of the three were refused by a panic,** just after the coordinator's failover. An area had looked slow, made a plan, and then looked quick. The small checkpoint dropped the multipliers of its bound and kept the plan,
and the area then looked slow again. A publishing run could have met the same. The plan now goes with its multipliers, and `TestAnAreaThatLooksQuickAtAFailoverMayProveSlowAgain` showed the same stack before.
The benchmark also gave the third to the second checker without the absent area's plan, which it counted as a fault. That is the benchmark's mistake.
