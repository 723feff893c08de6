# Earlier figures

This was the page on performance until the method was rebuilt. Each section names the commit that it measured, and none is for the present code.
[docs/performance.md](../docs/performance.md) has the current figures. The [last two sections](#before-continental-size) have those of the commits in between.

What was measured, the misses included. Unless it says otherwise, a figure is from the replicated
cluster with TLS and one worker an area, on one 32-core machine, and a second checker that shares no
code with Tieline accepted the result. Nothing was tuned on the six full-size studies,
though earlier runs of five helped to show two bugs, since fixed.
Costs and gaps are per cent of the schedule's cost.

## The suite

`python -m bench suite --seeds reporting --size full --count 20`, in rehearsal, for the method of eb95a54 ("before") and of fba68d1 ("now").
Each pair is the median and the worst. A rehearsed call counts as at least 0.25 s, so waits with nobody slow are about twice a real cluster's.
The second checker accepted every result of the present method, and no `gap_bound` was refuted. The best known schedule is mostly the better
of the two, so the misses are too few if anything. A run is given up after 300 s of processor time, on machines that were busy.
[The benchmarks' guide](../bench/README.md#the-suite) explains the kinds and the misses.

| Kind | Runs | Misses before | Misses now | Wait before, s | Wait now, s | Over best before, % | Over best now, % |
|---|---|---|---|---|---|---|---|
| ordinary | 20 | 0 | 0 | 9, 12 | 7, 9 | 0.000, 0.008 | 0.000, 0.003 |
| scarce | 20 | 3 dear | 1 dear | 14, 85 | 11, 32 | 0.001, 0.748 | 0.001, 0.174 |
| shortage | 20 | 0 | 0 | 5, 15 | 4, 90 |  |  |
| solar | 20 | 1 dear, 2 given up | 0 | 12, 250 | 9, 156 | 0.008, 1.079 | 0.000, 0.031 |
| negative-prices | 20 | 0 | 0 | 9, 13 | 7, 14 | 0.001, 0.017 | 0.000, 0.020 |
| price-steps | 20 | 4 dear | 0 | 24, 54 | 16, 43 | 0.006, 0.316 | 0.000, 0.006 |
| open-borders | 20 | 15 dear | 1 given up | 10, 47 | 7, 783 | 3.697, 44.567 | 0.000, 0.007 |
| large-units | 20 | 0 | 0 | 17, 20 | 14, 39 | 0.012, 0.090 | 0.000, 0.012 |
| rival-stations | 4 | 2 dear, 2 given up | 0 | 164, 178 | 39, 42 | 1.946, 1.961 | 0.000, 0.020 |
| updates: 1 MW | 20 | 0 | 0 | 5, 7 | 1, 7 | 0.000, 0.005 | 0.000, 0.000 |
| updates: intraday | 60 | 0 | 0 | 5, 7 | 4, 9 | 0.000, 0.019 | 0.000, 0.029 |
| short-deadline | 20 | 0 | 0 | 28, 34 | 30, 36 | 0.017, 0.034 | 0.011, 0.033 |
| slow-area | 20 | 0 | 1 dear | 344, 386 | 128, 161 | 0.008, 0.025 | 0.019, 0.104 |
| slow-area: intraday | 20 | 0 | 0 | 273, 390 | 66, 76 | 0.002, 0.010 | 0.007, 0.049 |
| slow-scarce | 20 | 1 late, 10 refused | 2 dear, 1 refused | 888, 900 | 155, 900 | 0.005, 0.071 | 0.022, 0.281 |
| slow-scarce: intraday | 10 and 19 | 0 | 1 dear | 302, 526 | 70, 248 | 0.002, 0.014 | 0.001, 0.201 |
| slow-solar | 20 | 1 dear, 1 late, 3 refused | 4 dear, 1 given up | 462, 900 | 132, 410 | 0.015, 0.202 | 0.036, 0.382 |
| slow-solar: intraday | 17 and 19 | 1 refused | 1 refused | 290, 900 | 70, 900 | 0.000, 0.025 | 0.009, 0.067 |
| all | 391 and 402 | 26 dear, 4 given up, 2 late, 14 refused | 9 dear, 2 given up, 2 refused | 13, 900 | 11, 900 | 0.003, 44.567 | 0.000, 0.382 |

At quick size, where a run is given up after 200 s of processor time:

| Kind | Runs | Misses before | Misses now | Wait before, s | Wait now, s | Over best before, % | Over best now, % |
|---|---|---|---|---|---|---|---|
| small-areas | 20 | 2 dear | 1 dear | 19, 45 | 27, 59 | 0.030, 1.177 | 0.000, 1.597 |
| rival-stations | 20 | 16 dear, 4 given up | 0 | 45, 126 | 51, 249 | 2.711, 16.692 | 0.000, 0.001 |
| small-scarce | 20 | 1 dear | 2 dear | 20, 70 | 36, 85 | 0.031, 1.498 | 0.000, 8.022 |
| small-solar | 20 | 4 dear | 4 dear | 28, 52 | 43, 123 | 0.121, 5.910 | 0.000, 8.685 |
| catalogue | 20 | 1 dear | 1 dear | 15, 73 | 29, 118 | 0.031, 0.513 | 0.000, 0.781 |
| all | 100 | 24 dear, 4 given up | 8 dear | 25, 126 | 36, 249 | 0.065, 16.692 | 0.000, 8.685 |

**What is worse than before, or still missed:**

- With a slow area, schedules are 0.01 to 0.02% dearer in the median, and intraday runs move the flows more.
- A few scarce and solar days with a slow area are still refused, or up to 0.4% too dear.
- Small areas take up to twice the rounds, and their worst results are worse: two of 60 were 8% too dear. Their `gap_bound` showed it.

A few changes of the method came after fba68d1. They concern areas whose pace varies, warm runs with a wide gap, and
[rungs that clash](rungs.md#when-taking-turns-does-no-better).

### On a real cluster

`bench/main_job.py --intraday wind-forecast`, eb95a54 and 50e8850 in turn, three times each, on an otherwise idle machine with 32 cores.

| Study | Cold before, s | Cold now, s | New forecast before, s | New forecast now, s | Cost against before, % |
|---|---|---|---|---|---|
| `--fleet ferc --networks all --seed 20101` | 3.8, 4.1, 3.2 | 3.3, 3.9, 3.0 | 2.3, 2.5, 2.0 | **4.2, 4.8, 3.4** | -0.004 |
| `--fleet pglib --networks some --seed 20102` | 3.8, 4.2, 3.7 | 4.0, 4.3, 3.2 | 2.3, 2.3, 2.2 | **3.1, 3.4, 2.5** | +0.003 |

A cold run takes as long as before, in 24 and 27 rounds against 39. After a large update a run was slower, because it first tried to hold the old flows, which [it no longer does](#intraday-runs-that-keep-the-flows). The whole benchmark, with the start of the clusters, took 1.6 times the processor time.

With one area at 40 s and the others at 2 s, at 50e8850, with two workers an area, three studies took 127, 127 and 138 s cold, and then 64, 66 and 66 s for an update.
All were within 0.05% of a proven bound. The command was `python -m bench suite slow-area --cluster --size full --count 3 --seeds reporting --workers 2`.

### Intraday runs that keep the flows

These rehearsals of 20 full-size reporting studies are later than the tables above. They are for 8b28f8e, except that the row with a slow area is for 8ab0d91.
Each pair is the median and the worst. An update changes load by about 0.1% and wind by about 1%, and the last column compares with a fresh solve of the remaining periods.

| Change | Runs | Flows moved, MWh | Rounds | Over a fresh solve, %: mean, worst |
|---|---|---|---|---|
| 1 MW more load | 20 | 0, 0 | 2, 3 | 0.002, 0.007 |
| Three updates in a row | 60 | 5, **60,484** | 4, **19** | 0.014, 0.042 |
| The same, with every call at 2 s | 60 | 4, **16,163** | 3, **16** | 0.018, 0.056 |
| One update, with one area at 40 s | 20 | 33, **271,144** | 49 s, 78 s | 0.020, 0.057 |

The second checker accepted every result. All first and second updates kept the flows, within five rounds. Five of the twenty third updates did not, because the
saving had by then become worth a move. With a slow area, nine of twenty runs moved the flows. The rule for trying to hold them was changed once after that row had first been measured.

Twenty chains of 96 updates were started, and the time allowed them 39 to 96 each, or 1,493 runs in all. Every run was valid, and the second checker saw every eighth. All but five had a `gap_bound` within 0.09%,
and those five were at most 0.08% dearer than a fresh solve. In 89% of the runs the flows moved by under 1,000 MWh.

On a real cluster at 02e152b, one study kept its flows through all four changes, each in 1 to 2 s. With one area at 40 s, its update took 46 s and moved 3 MWh.

After a large update, such as a new wind forecast, a run no longer tries to hold the flows. On two studies it then took 1.6 to 3.0 s in rehearsal, against 1.8 to 2.4 s at eb95a54,
with about the same processor time. On a real cluster that shared eight busy cores it took 7.7 and 6.9 s, against 5.5 and 6.6 s. With every call at 2 s, large updates on four tuning studies
took 10 to 15 rounds, but 18 to 23 where every area had a network.

## Against the targets

| Target | Measured | |
|---|---|---|
| [Full size](#full-size) within 0.05% of a lower bound | 0.002-0.033%; [with 120 buses](#larger-networks), proven only within 0.024-**0.125%** | met, but **not shown on two of three with 120 buses** |
| Never 0.1% above the central schedule | cheaper in all five compared; not compared with 120 buses | met |
| `gap_bound` under 0.1% | 0.002-0.036%, intraday up to 0.065%; with 120 buses 0.024-**0.125%** | met, but **missed on two of three with 120 buses** |
| A cold run in 45 s | 2.9-4.8 s; with 120 buses 12-27 s | met |
| 30 times sooner than [HiGHS alone](#highs-alone-at-full-size) | HiGHS had no schedule after 3,000 s, on the two studies tried | met there |
| [Intraday](#intraday) in a third of the cold time | 0.5-4.7 s, which is 0.13-**1.11** of it | **missed in 51 of 54 runs** |
| The service's own share under 10% | 0.6-0.9 s, which is **16-27%**; with 120 buses 5-8% | **missed** |
| [One area at 40 s](#a-slow-area): within 810 s and 14 solves | 309-385 s, 6-8 solves | met at full size |
| Two slow neighbours; an area that turns slow | 425-477 s; 251 s | met at full size |
| [Small areas](#small-areas) within 0.5% of the central schedule | 89 of 92; the others **0.67%, 0.85% and 2.25%** | **missed three times** |
| None of 100 feasible studies refused | none | met |
| [1 GB a worker, 300 MB a daemon](#failover-and-memory) | 315 MB; 141 MB. Beside 40 what-ifs 564 MB; 290 MB | met with twelve areas on one machine |
| [Beside 40 what-ifs](#beside-what-ifs): 1.1 times as long; 1.25 on a saturated machine | 0.94-1.09; 0.93-1.14 | met, the first narrowly |
| The 40 what-ifs all finish, valid | median wait 23-28 s; 129-147 runs an hour per core | met |
| [300 consecutive runs](#300-consecutive-runs) with no miss | three series with slots of 8 s: none of 900 refused, worst 5.9 s; **at least 3 were 0.66-0.80% dearer than central** | met in time; **in cost, by one series of three** |
| [1,000 nodes](#many-machines): within 810 s; coordinator under a core and 1 GB | 999 nodes on 232 machines, at an earlier commit: 349 s, 0.17 cores, 313 MB; the final system with 543 nodes: 353 s, 0.25 cores, 326 MB | met there; **not run on 1,000 machines** |
| [80 ms and 1% loss](#distance): under 0.3 s more a round | 0.17-0.23 s in eight runs | met |
| [60 areas](#growth) within 300 s | 29, 59 and 72 s | met |
| The coordinator's time a round about linear | ten times the size costs **15 times** as much | roughly, up to 150 ties |

## Full size

Twelve areas of 300 to 800 real units, 48 periods, 30 ties. A study's name gives its options:

```sh
tieline generate ferc-none-101 --fleet ferc --networks none --seed 101
python bench/main_job.py --study ferc-none-101 --intraday wind-forecast --intraday unit-loss --intraday tie-outage
tieline central ferc-none-101 --time-limit 900
```

Cold, at 3f80413, three times each on a quiet machine. The time runs from submission to the decision, on a cluster
that is up but has solved nothing; `tieline run --out` takes 0.6 to 0.8 s more by a stopwatch. A study's rounds and cost
were the same each time. *The bound* is the better of Tieline's and the central solve's, which ran on a busy machine.
The last study had never been run before, and was not solved centrally.

| Study | Seconds | Rounds | `gap_bound` | Above the bound | Against central | Central: seconds, proven gap | Service's share, % |
|---|---|---|---|---|---|---|---|
| ferc-none-101 | 2.9, 2.9, 3.0 | 27 | 0.002 | 0.002 | -0.000 | 290, 0.002 | **21, 22, 20** |
| pglib-some-102 | 4.5, 4.0, 4.5 | 38 | 0.018 | 0.016 | -0.144 | 957, 0.16 | **17, 16, 16** |
| ferc-all-103 | 4.8, 3.9, 3.9 | 36 | 0.009 | 0.007 | -0.010 | 550, 0.017 | **18, 18, 18** |
| ca-some-104 | 3.7, 3.4, 3.5 | 39 | 0.036 | 0.033 | -0.334 | 1,021, 0.37 | **25, 27, 23** |
| pglib-all-105 | 4.1, 4.2, 4.2 | 36 | 0.028 | 0.027 | -0.117 | 1,009, 0.14 | **17, 19, 19** |
| pglib-none-7417 | 4.1, 3.7, 4.2 | 39 | 0.019 | 0.019 | | | **23, 22, 21** |

The service's share is all of a run but the solves on its critical path. It comes to 0.6 to 0.9 s, and
`waiting_seconds` was 0 in every run. The share was 5 to 6% on the FERC studies until [the solver](simplex.md) and
the negotiation became faster; [the journal](service-share.md) says where the time goes.

![The mismatch in each round of a full-size run](../docs/images/convergence.png)

### Against the baseline

The baseline c947aeb took turns with the runs above. It was left out of the new study, and of two on which it had taken over 60 s.

| Study | Baseline, s | Its rounds | Its `gap_bound` | 3f80413: times as fast, by medians | Cost against the baseline's |
|---|---|---|---|---|---|
| ferc-none-101 | 14.8, 12.4, 12.4 | 47 | 0.001 | 4.2 | +0.0005 |
| pglib-some-102 | 41.2, 37.6, 36.5 | 81-84 | 2.5 | 8.4 | -2.4 |
| ferc-all-103 | 18.5, 16.5, 17.0 | 59 | 0.003 | 4.4 | +0.004 |

So on the two FERC studies the baseline's schedule is slightly the cheaper.

### Intraday

These followed each cold run above, from period 12, each after a run on the study's own data. A cell has the range of
three times in seconds, and in brackets their ratios to the cold time, for which the target is 0.33. Gap bounds were 0.003 to 0.065% of the
cost from that period on.

| Study | New forecast | Unit lost | Tie lost |
|---|---|---|---|
| ferc-none-101 | 1.9-2.0 (**0.64-0.67**) | 1.0-1.2 (**0.36-0.42**) | 1.1-1.2 (**0.38-0.42**) |
| pglib-some-102 | 2.4-2.7 (**0.58-0.60**) | 1.5-1.7 (**0.35-0.39**) | 1.9-2.3 (**0.42-0.52**) |
| ferc-all-103 | 2.3-2.7 (**0.57-0.61**) | 0.5-0.7 (0.13-0.16) | 1.5-1.8 (**0.38-0.41**) |
| ca-some-104 | 2.4-2.7 (**0.68-0.80**) | 1.9-2.1 (**0.54-0.57**) | 2.5-2.8 (**0.67-0.78**) |
| pglib-all-105 | 4.3-4.7 (**1.04-1.11**) | 2.7-2.9 (**0.66-0.70**) | 2.9-3.2 (**0.71-0.79**) |
| pglib-none-7417 | 1.8-2.2 (**0.49-0.54**) | 1.5-1.7 (**0.38-0.41**) | 1.7-1.9 (**0.43-0.45**) |

A warm start saves few rounds: these took 18 to 33, except for one round where ferc-all-103 lost its unit, and 45 to 56 in
pglib-all-105. **There a new forecast takes longer than a cold run**, and all three updates are slower than
[at an earlier commit](service-share.md#the-full-size-studies-at-6e61d77). A rehearsal of the new forecast points to [the softer dive](polishing.md):
the run settles and confirms twice, in 24 rounds where it took 10. It did not show the slowing after the lost tie.

### Larger networks

With `--networks all --buses 120`, at 3f80413. These are single cold runs on a quiet machine, and none was solved centrally.

| Fleet, seed | Seconds | Rounds | `gap_bound` | Service's share, % |
|---|---|---|---|---|
| ferc, 106 | 12.5 | 47 | 0.024 | 5.2 |
| pglib, 107 | 26.9 | 78 | **0.119** | 4.7, besides 4.8 s of `waiting_seconds` |
| ca, 108 | 16.1 | 71 | **0.125** | 7.7 |

## A slow area

`bench/main_job.py --solve-floor 2 --solve-floor AREA=40`, with a deadline of 900 s. Single runs at 3f80413, four at
a time on a busy machine. All but the last column are for the cold run.

| Study | Slow | Seconds | Its solves | `gap_bound` | Against central | Then intraday, s |
|---|---|---|---|---|---|---|
| ferc-none-101 | northmarch | 383 | 8 | 0.006 | +0.004 | 379, new forecast |
| pglib-some-102 | corran-coast | 317 | 6 | 0.031 | -0.137 | 349, new forecast |
| ferc-all-103 | brennick-fells | 339 | 7 | 0.023 | +0.001 | 246, tie lost |
| ca-some-104 | eastholm | 309 | 6 | 0.054 | -0.322 | 291, new forecast |
| pglib-all-105 | glenmorrow | 385 | 7 | 0.045 | -0.108 | 304, unit lost |
| ferc-all-103 | northmarch and its neighbour glenmorrow | 477 | 10, 10 | 0.020 | -0.002 | |
| pglib-some-102 | farrow-plains and its neighbour velden-basin | 425 | 8, 8 | 0.060 | -0.113 | |
| pglib-some-102 | ashgrove, restarted as slow after 30 s | 251 | 18 in all | 0.019 | -0.142 | |

So with a slow area a warm start saves little or nothing.

![The mismatch over time with a slow area](../docs/images/convergence-slow-area.png)

Smaller systems do worse with a slow area. In rehearsals at f256b31, 34 studies of 20 to 150 units an area all agreed within
624 s, but two cost 0.9% and 2.0% more than the best known. Of 61 random toys with up to 14 units an area,
**7 were refused** at 900 s: in those that we traced, the prices needed 17 or more of the slow area's 22 calls.

## Integer-only areas

In rehearsal at full size, with engines at 40 s a call, the median cold run takes 126 s with one integer-only area, 328 s with four and 420 s with all twelve.
Intraday runs take 68, 148 and 160 s. [The journal](integer-only.md#results) has the worst cases, the costs, hard days and small areas.

## Small areas

A hundred studies of every kind in [`tests/catalogue`](../tests/catalogue): 3 to 12 areas of 20 to 150 units, and 48 periods.
Nothing was tuned on them, though we had looked at two that missed before. Each ran on a fresh replicated cluster, at 3f80413
or e9cf076, on a machine whose load was 40 to 80. The central solves are from an earlier sweep of the same studies.

The command was `python -m bench.sweep 5000 100 --central 300s`. Today `python -m bench suite catalogue --cluster` runs studies of these kinds.

| | |
|---|---|
| Committed and valid | 100 of 100, in 24 to 142 rounds |
| Seconds: median, the slowest three | 12; 50, 69, 104 |
| Central solves that found a schedule in 300 s on one thread | 92, with a median proven gap of 0.27% |
| Cost against those: best, median | -3.4%, -0.04%; Tieline's was the cheaper in 61 |
| Over 0.5% dearer | **3 of 92**: 0.67% (seed 5069), 0.85% (5048) and **2.25%** (5084), all with 20 to 30 units an area |
| `gap_bound`: median, worst | 0.31%, 7.6%; never below the excess over the central schedule |

Before [the polishing changed](polishing.md) the mean was the same, but only two missed, by 1.03% and 0.81%.

**Toys** of 2 to 12 units an area are outside the targets, and are done worse. At f256b31, all 160 that we tuned on agree in
rehearsal, but 26 cost over 0.5% more than the best known, and the worst 17%. Their gap bounds held.

**No agreement.** Five kinds of study whose relaxation cannot agree are refused with a proof, in 3 to 24 rounds. A lack of
5 MW hidden among eight areas took 118 to 142 rounds, or 17 to 25 s, in rehearsal. A study that is infeasible only with
whole commitments is refused at its deadline.

## Failover and memory

`python -m bench failover --study ferc-all-103 --repeats 3`, at 3f80413, on a quiet machine. Each cell has the median and the worst of three.
Our limit of ten minutes on the whole command ended it in the eighth row, so the last two rows were run apart, with `--only`.

| Fault | Pause, s | Whole run, s |
|---|---|---|
| None | 0.4, 0.4 | 4.7, 4.7 |
| The coordinator's leader killed | 1.6, 2.0 | 6.1, 6.4 |
| Frozen | 1.6, 1.7 | 5.8, 6.1 |
| Killed while publishing | 1.5, 1.5 | 6.4, 6.6 |
| A gateway's leader killed | 1.3, 2.0 | 6.3, 6.8 |
| Frozen | 1.8, 1.9 | 6.3, 6.6 |
| Killed while publishing | 0.9, 1.4 | 5.8, 6.5 |
| The busiest worker killed and restarted | 2.3, 2.6 | 6.5, 6.9 |
| Killed, with a spare | 0.9, 1.3 | 5.3, 5.5 |

The pause is the longest time after the fault without a new round, as a client sees it. Each version was read from the
survivors and checked. [The journal](service-share.md) has earlier runs, in which a 40 s solve survived a leader's death.

| Peak memory at 3f80413, MB | Worker | Gateway | Coordinator |
|---|---|---|---|
| The six full-size studies, after a cold run and six intraday runs | 303-315 | 73-84 | 105-141 |
| 120 buses, after a cold run | 304-313 | 58-62 | 103-119 |
| [Beside 40 what-ifs](#beside-what-ifs) | 515-564 | 78-96 | 128-160 |
| After two batches of 40 what-ifs | 558 | 108 | 290 |
| [60 areas](#growth), after a cold run | 276-280 | 51-53 | 266-**418** |

With hundreds of workers the coordinator took up to 326 MB: see [Many machines](#many-machines).

From a fresh clone with empty caches and no Go, on two cores of a busy machine, `make demo` took 183 s at 7e3cbe2,
installing and compiling included.

## Beside what-ifs

Twelve full-size areas, three replicas, 24 workers, 40 what-ifs and 100 reads a second, at 3f80413, on a quiet
32-core machine with nothing simulated. [The benchmark](../bench/README.md#under-load) audited every result.

```sh
python -m bench load what-ifs --fleet ferc --networks some --seed 7431 --workers 2    # and with --cores 8
```

The times are of a cold run and two intraday runs. Each row is one trial, and each run took the same
number of rounds alone and beside.

| Cores | Fleet, networks, seed | Alone, s | Beside, s | Ratio of the sums |
|---|---|---|---|---|
| 32 | ferc, some, 7431 | 2.8, 2.1, 2.1 | 2.8, 2.1, 2.0 | 0.99 |
| | pglib, none, 7432 | 4.4, 2.5, 2.3 | 4.2, 2.4, 2.2 | 0.95 |
| | ca, none, 7433 | 3.6, 2.6, 2.2 | 3.4, 2.3, 2.1 | 0.94 |
| | ferc, some, 7441 | 4.0, 2.0, 2.0 | 4.3, 2.2, 2.3 | 1.09 |
| 8 | ferc, some, 7431 | 3.9, 3.0, 3.1 | 4.2, 3.0, 3.4 | 1.05 |
| | pglib, none, 7432 | 5.8, 3.0, 2.5 | 6.0, 3.7, 3.1 | 1.14 |
| | ca, none, 7433 | 5.2, 3.9, 3.1 | 4.4, 3.6, 3.4 | 0.93 |

The targets are 1.1 with a core for each worker and 1.25 on a saturated machine. The worst single runs are **1.11** and 1.24.
The ratios under 1 show that a trial's noise is about 7%, so the first target has little margin: an earlier commit
[just missed it twice](scheduling.md#the-trials-of-earlier-commits). The what-ifs pay for it: during the runs they made 348 to 438
solves on 32 cores, and none on 8, where the clients had other cores.

Forty what-ifs submitted at once to 24 workers, a core each (`throughput --workers 2 --batches 2 --fleet ferc --networks none --seed 7434`):

| | Median wait, s | All done, s | Runs an hour per core |
|---|---|---|---|
| On fresh workers | 28 | 47 | 129 |
| The next forty | 23 | 41 | 147 |

Both checkers accepted all 80. They took at most 28 rounds from the latest version, and the slowest 1% of reads took 16 ms.

**A flood** (`flood --areas 3 --generators 300:400 --warm-up 30`, at an earlier commit, on a busy machine): of 11,000
submissions in 35 s, 219 were accepted and the rest turned away or told to try again, beside 69,000
reads. The coordinator's memory peaked at 96 MB and a gateway's at 84 MB. The publishing runs took 1.7
times as long as alone.

## 300 consecutive runs

Six days of the [timetable](../docs/daily-use.md#set-the-timetable), with seconds standing in for half hours and small areas for real ones:
three replicas a group, two workers an area, 450 to 500 forecasts, 15 to 23 outages and about 75 faults each time.
These are all the series of the final system (3f80413). They ran side by side, on one 32-core machine that other work kept at a load of 10 to 83.

```sh
python -m bench days --seed 1 --central 12
python -m bench days --seed 2 --areas 4 --generators 10:30 --central 12
python -m bench days --seed 37 --areas 4 --generators 20:50 --central 12
```

| Seed; units an area | 1; 20-30 | 2; 10-30 | 37; 20-50 |
|---|---|---|---|
| Slots committed, refused, missed | 300, 0, 0 | 300, 0, 0 | 300, 0, 0 |
| From opening to commit, in a slot of 8 s: median, slowest 1%, worst | 1.6, 3.9, 4.3 s | 3.1, 5.7, 5.9 s | 2.5, 4.7, 5.2 s |
| The median of the runs that a fault struck | 2.4 s | 3.7 s | 3.3 s |
| Proven gap: median, worst | 0.16%, 0.75% | 0.40%, 1.6% | 0.27%, 0.61% |
| Not proven within 0.5% | 2 | 107 | 5 |
| Over 0.5% dearer than central, of the twelve widest | **1**, at 0.66% | **2**, at 0.68% and 0.80% | none |
| What-ifs; invalid versions or what-ifs | 288; 0 | 226; 0 | 231; 0 |
| Memory of a coordinator replica, a gateway, a worker | 64-93, 63-82, 470-481 MB | 84-116, 64-81, 468-479 MB | 84-115, 66-81, 475-482 MB |
| A replica's disk | 34-51 MB | 42-51 MB | 34-59 MB |
| The coordinator's archive, at the end | 3.0 MB | 6.4 MB | 6.7 MB |

**None was refused, but at least three of the 900 were costly.** With seed 2, 95 more versions are neither proven within 0.5% nor
compared, and we had tuned on that world. Seed 37 was unseen. Earlier systems refused some slots: see [the journal](timetable.md#what-300-runs-showed).

The slack is not endless. Eight series of 40 slots (seeds 2 to 9, 10 to 30 units), each **confined to two cores**, ran three times in turn on a quiet
machine. Before [runs were planned from their deadline](deadline.md) (6b0a33f), 26, 29 and 10 of the 320 slots were refused; after it (daa00a3), **1**, 0 and 0.
The hardest of them, seed 3, then ran ten times at e9cf076, on two cores each of a busy machine, and **7 of 480 were refused**. [The cause](deadline.md#what-remains) is not mended.

Memory was read every 25 slots, of nodes that were paused but never killed. A worker gained 7 to 10 MB, nearly all in the first 150 slots. A daemon's
readings vary by 20 to 30 MB, and a gateway's last are its highest. The archive grows in step with the versions. What a gateway's store holds
levels off at 5 to 7 MB after 200 versions. The coordinator's was still growing, by 10 to 20 KB a slot, since it keeps the
last 2,000 what-ifs and 10,000 slots; these runs are too short to show it level.

## At scale

### Many machines

One cold deadline run of twelve full-size areas (`--fleet pglib`), and all at once: 40 cold what-ifs, 100 reads a
second, and one area at 40 s a call. At the run's tenth round the leaders of the coordinator and of that area's
gateway were killed, and left dead. [The commands](../bench/README.md#separate-machines) ran once at each size.

| | 543 nodes on 25 machines | 543 nodes on 50 machines | 999 nodes on 232 machines |
|---|---|---|---|
| Commit | **e9cf076, the final system** | 6b9b689 | 6b9b689 |
| Replicas, workers | 39, 504 | 39, 504 | 39, 960 |
| Machines × cores: coordinator; gateways; workers; client | 3 × 1; 9 × 1; 12 × 8; 1 × 4 | 3 × 2; 10 × 1; 36 × 4; 1 × 4 | 3 × 2; 36 × 1; 192 × 1; 1 × 4 |
| Seed, slow area | 9313, brennick-fells | 301, brennick-fells | 304, northmarch |
| **Committed after** (target 810 s) | **353 s** | **310 s** | **349 s** |
| Rounds; the slow area's solves; `gap_bound` | 72; 7; 0.028% | 60; 6; 0.054% | 71; 7; 0.012% |
| **Coordinator**, busiest replica over 10 s (target one core) | **0.25 cores** | **0.34 cores** | **0.17 cores** |
| **Its memory** (target 1 GB) | **326 MB** | **325 MB** | **313 MB** |
| What-ifs evaluated; median and longest wait | 40; 352 s, 389 s | 40; 343 s, 492 s | 40; 344 s, 391 s |
| Workers that ever had a job | 493 | 493 | 513 |
| Reads; the slowest 1% | 34,000; 58 ms | 43,000; 42 ms | 36,000; 16 ms |
| Largest gateway and worker, at the end | 197 MB, 574 MB | 179 MB, 636 MB | 209 MB, 507 MB |
| Results that both checkers accepted | 41 of 41 | 41 of 41 | 41 of 41 |

**It has not run on 1,000 separate machines**: so many could not be started when we asked, and for the final system neither
could 40. In the largest run every replica had a machine of its own, and five workers shared each core. There, 22 what-ifs ended
before the deadline run did; their replacements were cancelled when it had committed. The step before these, on one machine, is
[beside what-ifs](#beside-what-ifs).

**What was a stand-in.** Every node was a real process with TLS, its own store and the real solver. Slowness was not:
each call was padded to 40 s in the slow area and to 2 s in the others, and the padding uses no processor. The
machines were virtual, in one data centre, with tunnels between them and processors that differ by up to a factor of two.

### Distance

Twelve full-size areas (`--fleet ferc --seed 9311`) on 25 one-core machines, alone and cold: `at_scale.py --what-ifs 0 --reads 0`. The
round trip between the coordinator and all areas was made 80 ms, with 1% of packets lost each way. Packets were
1,500 bytes and TCP was CUBIC. Each group's replicas were close together. The service was founded anew for every run.

| Commit | Rounds | Near, s | Far, s | More a round (target 0.3 s) |
|---|---|---|---|---|
| 6b0a33f | 34 | 2.3-2.6 (4 runs) | 9.8-13.2 (10 runs) | 0.21-**0.32** s, median 0.26 s |
| 2a426c6 with 3ab86ca, which [compresses orders](many-machines.md#orders-that-fit-the-window) | 33 | 2.5-2.6 (3 runs) | 8.3-10.3 (8 runs) | 0.17-0.23 s, median 0.20 s |

Compressing costs the coordinator about 11 ms of processor time a round, with twelve areas.
All 25 runs committed. Both checkers accepted 23; the benchmark's own time limit ended two far runs at 6b0a33f before it had
saved their results. In an earlier series three runs never ended, through [a fault in how the benchmark was restarted](many-machines.md#three-runs-that-hung).

### Growth

60 areas, 150 ties and 96 quarter-hours on one quiet 32-core machine. The target is 300 s. These are single runs at 3f80413.

```sh
python bench/main_job.py --areas 60 --ties 150 --periods 96 --period-minutes 15 --replicas 1 --deadline 300s OPTIONS
```

| Options | Seconds | Rounds | `gap_bound` | Coordinator: ms a round, MB |
|---|---|---|---|---|
| `--generators 20:90` | 29 | 53 | 0.05 | 159, 266 |
| `--generators 20:90 --fleet ferc --seed 2` | 72 | 73 | 0.22 | 184, 418 |
| `--generators 10:20 --seed 3` | 59 | 74 | 0.59 | 193, 338 |

The areas' solvers took 92 to 95% of the time.
The coordinator's mathematics alone, from `go test ./internal/admm -run '^$' -bench Round -cpu 1` at 75ffe5d (medians of three, on an idle two-core machine):

| Ties × periods | 30 × 48 | 30 × 96 | 75 × 96 | 150 × 96 | 300 × 96 |
|---|---|---|---|---|---|
| ms a round | 0.32 | 0.61 | 2.0 | 4.8 | 13 |
| ns for each tie and period | 220 | 210 | 270 | 330 | 460 |

It is linear in the periods, and not quite in the ties: ten times the size costs 15 times as much, and twenty times 42 times.
[The journal](growth.md#why-it-is-not-quite-linear) says why.
The whole process, with its checkpoints and messages, used 22 ms a round at 30 × 48 and 31 ms at 30 × 96 (single runs on four
cores, at fbec9ac). Against the 159 to 193 ms above, that too is about in proportion, but the machines and commits differ.

### How many machines

Far fewer than 1,000. A run has one solver call under way in each area, so **more workers make no run faster**.
They only let more runs go at once, and stand by.

| For | An area needs | |
|---|---|---|
| The timetable alone | **3 machines** of 2 cores and 4 GB, each with a gateway replica and a worker | One worker does the work, and either of the others takes over. |
| 40 what-ifs, some of which wait a minute | the same three with 4 cores and 8 GB, and 2 or 3 workers on each | See [beside what-ifs](#beside-what-ifs): two workers an area finished 40 in under a minute. |
| 40 what-ifs at once, with a solver that takes many seconds a call | 42 workers, at a core and 1 GB each: three machines of 16 cores | A 43rd worker has nothing to do. |

The coordinator needs **3 machines** of 2 cores and 2 GB, or 4 GB for 60 areas. So twelve areas need **39 machines**, and
what is worth paying for is fast cores and a faster solver in the slowest area. These sizes are inferred from the
runs on this page, with some slack; we did not run exactly these layouts.

## Open pages

`python -m bench load pages --pages 500`: a cold full-size run beside 500
[control-room pages](../docs/daily-use.md#the-control-room-page), all at the coordinator's leader. The pages were stand-ins that
make a browser's calls. All ran on one 32-core machine that was busy with other work, three times each
in turn.

| Pages | The run, in seconds | Coordinator's cores | A page's wait: median, worst |
|---|---|---|---|
| 0 | 11.2, 12.0, 11.5 | 0.11 to 0.12 | |
| 500 | 11.8, 10.8, 10.7 | 0.33 to 0.36 | 198 ms, 223 ms |

With `--generators 20:40`, whose rounds are short, four runs took 4.9 to 5.9 s alone and 5.2 to 5.6 s
beside 500 pages. Any slowing is within that noise.

## Own solvers and PyPSA

`python -m bench own-solver`, at 2784361, on one busy machine with three replicas and TLS, once each. Unless the options
say otherwise there are three areas of 10 to 20 units and 24 periods. One is a PyPSA network with a battery, and the others
are pglib-uc files, cut down to what PyPSA can also say: straight cost curves and no reserve. The reference is PyPSA's solve of
the whole system as one network, proven within 0.001%. Each cell has the run's time, its cost over that, and its `gap_bound`.

| Options | Day-ahead | What-if, with private patches | Intraday, with the battery's level carried |
|---|---|---|---|
| `--generators 50:80 --periods 48 --seed 41` | 38 s, +0.095%, 0.162% | 63 s, +0.101%, 0.172% | 25 s, +0.043%, 0.103% |
| `--seed 42` | 12 s, +0.014%, 0.181% | 30 s, +0.087%, 0.464% | 6 s, +0.000%, 0.278% |
| `--areas 4 --pypsa 2 --generators 20:30 --money-scale 100 --seed 43` | 11 s, +0.058%, 0.156% | 27 s, +0.047%, 0.151% | 8 s, +0.075%, 0.179% |
| `--areas 2 --pypsa 2 --generators 20:30 --money-scale 0.01 --seed 44` | 18 s, +0.002%, 0.009% | 45 s, +0.001%, 0.026% | 16 s, +0.001%, 0.007% |
| `--generators 5:10 --seed 45` | 5 s, +0.009%, 0.375% | 22 s, +0.186%, 0.624% | 5 s, +0.015%, 0.421% |
| `--generators 30:50 --seed 46` | 16 s, +0.014%, 0.134% | 26 s, +0.058%, 0.207% | 13 s, +0.047%, 0.178% |

All 18 results passed `tieline check`'s validator, and every `gap_bound` held. The what-if is each cluster's first, so its time
includes starting a second solver process, at low priority, which imports PyPSA.

These are rehearsals on a simulated clock, of day-ahead runs on studies from `tests/catalogue/mixed_study.py`:

| | Seconds | Cost over PyPSA's central solve |
|---|---|---|
| 28 small studies, at 6b9b689; none refused | median 6, worst 21 | median 0.04%; five over 0.5%; worst 2.2% |
| Seeds 3, 7, 15 and 23 of those, with 40 s a call for the PyPSA area and 2 s for the others | 272 to 372, with 5 to 7 slow calls | 0.56%, 0.02%, 0.15%, 0.25% |
| Three areas of 300 to 350 units, 48 periods, seed 47, at 2784361 | 179, nearly all in the PyPSA area's 11 calls | not solved centrally; `gap_bound` 0.037% |

For seed *s* from 1 to 28, the small study has `[3, 2, 4][s % 3]` areas, of which one is a PyPSA network if *s* is odd and
otherwise all are; `[10:20, 5:10, 20:30, 10:20][s % 4]` units; money scaled by `[1, 1, 100, 0.01, 1][s % 5]`; and 12 periods, or 24 if
five divides *s*. `python -m bench own-solver` takes those as options.

**A real network.** `python -m bench split-network` cuts PyPSA's SciGRID-DE example (585 buses, 24 hours, a linear programme) into two PyPSA areas. These are single
runs with three replicas on a busy machine. PyPSA's own solve of the whole, measured just before each, includes building its model.

| Cut | Ties | Run | PyPSA | Ratio | Cost over PyPSA's |
|---|---|---|---|---|---|
| North and south | 17 | 68 s | 10.6 s | 6.5 | 0.010% |
| East and west | 22 | 58 s | 9.8 s | 6.0 | 0.036% |
| North and south, with reactances | 17 | 320 s | 10.0 s | 32 | 0.002% |

## Operations under load

The [runbook](../docs/runbook.md), followed twice on twelve one-core virtual machines, with three areas of 10 to 20 units and
12 periods. [The journal](runbook.md) lists the stand-ins and what tripped. Two areas' solves were padded
to 0.3 s, so a run on a changed forecast took about that long a round. `pytest tests/deploy` does most of the same on one machine.

| | |
|---|---|
| Publishing runs | 66 versions in the first pass and 34 in the second, with no refusal. Many kept an unchanged schedule in one round. An independent check found the last of each pass valid. |
| A leader's stop, until the next term began | At most 35 ms in 13 handovers, by clocks that agree only to some tens of ms. A killed leader costs 1.0 to 1.8 s. |
| `systemctl restart` of one replica of three, until it had caught up | 0.3 to 0.6 s in 6 restarts, with a small store |
| The same in a group of one, with no term meanwhile | 0.2 to 1.3 s in 5 restarts |
| The slowest runs | 27 s while a lone worker compiled, since put right; 24 s and 20 s while an area's authority was replaced; 24 s for 70 rounds, while a coordinator replica and a gateway's leader were revoked and moved; 20 s for 41 rounds, as an area joined |
| `systemd-analyze security` | Exposure 1.7 of 10, for both units |

## Rivals

Both rivals get Tieline's own tight plain model and HiGHS 1.16.1. Each of their figures is one run, on a
32-core machine that was busy with other work. *Load* is its load average. Wall and processor
times agreed, but a core that shares its hardware is slower, so take ratios as rough.
[The benchmarks' guide](../bench/README.md#rivals) says where the scripts are.

### HiGHS alone, at full size

`bench/rivals full-size`: twelve areas as one programme of over two million rows, on one
thread, with interior point at the root and a gap of 0.05%. Building the model is not timed.

| Study | Options | Wall / processor time | Memory | How far it got | Schedule |
|---|---|---|---|---|---|
| `ferc-none-101`, 6,631 units | HiPO | 3,005 / 2,996 s | 11.4 GB | Presolve took 1,918 s; root relaxation unfinished | None |
| The same | HiPO, no presolve | 2,401 / 2,394 s | 8.8 GB | Root relaxation unfinished | None |
| `pglib-some-102`, 6,622 units | IPX | 3,002 / 2,994 s | 9.0 GB | Presolve took 1,104 s; root relaxation unfinished | None |

The load averaged 61. We did not try more threads, more time or a commercial solver.
`tieline central` does find schedules for these studies, proven within 0.002% in 290 s and within
0.16% in 957 s. But it decomposes them with our column solver, so it is a reference, not a rival.

### The ADMM of mpi-sppy

Version 0.14.0, with Pyomo's persistent interface to HiGHS and the linearised penalty. Its rounds
never brought the areas within the 0.5 MW that a schedule needs. So each run ends as its `xhatxbar`
spoke would: the flows are fixed at their means, and each area searches for its commitment.
**Every such result was valid, with no mismatch.**

*Cost* is the excess over the best central schedule. *Gain* is the share captured of the gain from
trade, which is the cost of going alone less that of the central schedule. Going alone is priced by
its relaxation, which understates the gain. Every area here can go alone. If one cannot, no share
is given, since any price on unserved load would flatter every method.

`bench/rivals tuning`: 3 areas, 107 units, 24 periods, 40 rounds, one process. Rounds
have no integers unless it says so. The load was 41 to 81, and rho is in currency per MW².

| rho | Wall / processor time | Mismatch in the last round | Cost | Gain |
|---|---|---|---|---|
| 0.003 | 76 / 75 s | 510 MW | 2.88% | 51% |
| 0.01 | 41 / 44 s | 66 MW | 0.39% | 93% |
| 0.03 | 38 / 41 s | 16 MW | 0.34% | 94% |
| 0.1 | 48 / 51 s | 1.9 MW | 0.26% | 96% |
| 0.3 | 41 / 44 s | 75 MW | 0.44% | 93% |
| 1 | 52 / 53 s | 21 MW | 1.39% | 76% |
| 0.03, `NormRhoUpdater` | 39 / 39 s | 2.1 MW | 0.22% | 96% |
| 0.03, `PrimalDualRho` | 39 / 40 s | 9.2 MW | 0.22% | 96% |
| **0.01, times 1.1 a round** | 43 / 43 s | 1.6 MW | 0.24% | 96% |
| 0.03, times 1.05 | 52 / 53 s | 2.9 MW | 0.37% | 94% |
| The same, with integers in the last fifth | 100 / 99 s | 21 MW | 0.32% | 95% |
| 0.03, times 1.2, integers throughout (16 rounds in the 240 s allowed) | 271 / 272 s | 13 MW | 0.36% | 94% |

`bench/rivals sizes`: other studies, of FERC units and 48 periods. mpi-sppy has the rule
in bold, starting lower for larger fleets. Tieline runs cold, on its replicated cluster with TLS.

| Areas, units | Method | Wall / processor time | Load | Rounds | Mismatch in the last round | Cost | Gain |
|---|---|---|---|---|---|---|---|
| 3, 108 | mpi-sppy, one process | 157 / 159 s (82 s) | 72 | 40 | 34 MW | 1.05% | 75.7% |
| | HiGHS alone | 58 / 57 s | 89 | | | best; proven within 0.05% at 114 s | |
| | Tieline | 3.1-7.3 s | 9 | 54-87 | | 0.065% | 98.5% |
| 12, 592 | mpi-sppy, one process | 1,008 / 1,009 s (156 s) | 63 | 40 | 14 MW | 0.39% | 95.2% |
| | `tieline central` | 304 / 302 s | 77 | | | best; proven within 0.23% | |
| | Tieline | 8.3-8.9 s | 9-26 | 68 | | -0.046% | 100.6% |
| 3, 458 | mpi-sppy, one process | 513 / 515 s (244 s) | 47 | 40 | 2.0 MW | 0.10% | 99.2% |
| | HiGHS alone | 283 / 282 s | 84 | | | best; proven within 0.05% | |
| | Tieline | 1.8-2.0 s | 32-36 | 36 | | 0.027% | 99.8% |
| 3, 802 | mpi-sppy, three processes | 521 / 1,562 s (504 s) | 70 | 40 | 10 MW | 0.034% | 99.6% |
| | `tieline central` | 25 / 25 s | 32 | | | best; proven within 0.019% | |
| | Tieline | 1.7-2.0 s | 33-38 | 26 | | -0.004% | 100.0% |
| 3, 1,517 | mpi-sppy, three processes | stopped at 495 / about 1,480 s | 77 | 2 | 16,600 MW | no schedule | |
| | `tieline central` | 72 / 72 s | 45 | | | best; proven within 0.008% | |
| | Tieline | 2.1-2.4 s | 41-53 | 22 | | 0.001% | 100.0% |

The time in brackets is the least that mpi-sppy could take with a core for each area, and is the
fair one to set against Tieline's. Tieline's times are the coordinator's, from three runs at e9cf076;
its processor time was not recorded. The rivals' runs are older, and were not repeated. An independent checker accepted every schedule of both methods in
this table.

- **mpi-sppy gives good schedules where it finishes**, within 0.034% on the 802 units. Tieline was
  at least 11 times as fast on small fleets and 120 times on larger ones, but mostly ran while the
  machine was quieter.
- **The difference in time lies in the area's solve, not in the number of rounds.** Each of
  mpi-sppy's solves a whole linear programme, and the last a mixed-integer one. With an area of 787
  units it finished two rounds in 495 s. That is one study, not a proven limit. We did not run it
  on twelve full-size areas.
- **Its costs could improve with more time.** rho was swept on one small study only, and in every
  run at least one area's final search ended at its limit of 60 to 240 s.

## The client

On a shared 32-core machine under a load of about 20. [The journal](client.md) has each series.

| | Measured | To repeat it |
|---|---|---|
| Importing the command line | 0.18 to 0.21 s of processor time, against 0.18 to 0.20 s before there was a Python client | `time python -c 'import tieline.cli.app'` |
| An area's cost of going alone, 48 periods | 0.1 to 5 s for 23 to 38 units; 4 to 20 s for 401 to 730 | `time tieline report --area northmarch --dir DIR` |

## A slow area before transits

These are 20 rehearsals a row at b0c2792, on the reporting seeds 20100 to 20119. A pair is the median and the worst. The best known
schedules came from several runs of each study, so the count of dear runs is stricter than that of the later figures.

| Kind of day | Seconds | Target | Gap bound, % of cost | Too dear | Real cluster, s |
|---|---|---|---|---|---|
| One area at 40 s | 123, 203 | 135 (**one took 139**), or 240 with networks | 0.06, 0.11 | 0 | 127, 128, 131 |
| The same, intraday | 47, 70 | 75, 170 | 0.06, 0.13 | 0 | 46, 46, 111 |
| One area at 40 s, scarce | 220, 431 | 540 | 0.09, 0.36 | **3, to 0.17%** | 135, 146, 419 |
| The same, intraday | 95, **513** | 360 | 0.07, 4.5 | **2, to 4.5%** | 44, 50, 270 |
| One area at 40 s, solar | 139, 472 | 540 | 0.11, 2.5 | **2, to 2.4%** | 105, 293, 339 |
| The same, intraday | 57, **365** | 360 | 0.06, 0.32 | **1, at 0.11%** | 44, 67, 302 |

## Before continental size

This was the page on performance until the solver was rebuilt for continental size. Its figures are for commit b0c2792 unless a section names
another, and so predate the corrections that followed 5489f1a. The generated studies use seeds that were kept apart from tuning, except
where a section says otherwise. The method was tuned on the public grids and on Egret's days.

A full-size study has twelve areas of 300 to 800 units, 30 ties and 48 periods. A *rehearsal* runs the real method and
solvers on a simulated clock, on which a call takes at least 0.25 s. A pair of figures is the median and the worst.

The figures below leave out [the appraisal](../docs/method.md#6-appraise), which adds up to three rounds of the quick areas and no call to a slow one.
With it, three ordinary full-size rehearsals took 24 to 28 rounds. Runs with several integer-only areas may take about three calls more than is shown.

### Fewer rounds, on a real cluster

```sh
python bench/main_job.py --seed 4207 --intraday wind-forecast
```

This ran alternately on the two commits, three times each, with three replicas in each group, on 32 cores of an AMD EPYC that
ran nothing else. The times are the median and the range. A second checker accepted the cold schedules, and all 1,440 prices of the later commit.

| | 8262d353 | 1b5634d5 |
|---|---|---|
| Cold run | 5.9 s (5.6 to 6.3), 54 rounds | **4.2 s** (4.0 to 4.9), 28 rounds |
| Intraday run | 4.1 s (4.1 to 4.2), 49 rounds | **2.4 s** (2.2 to 2.4), 20 rounds |

### The main job

```sh
python -m bench suite KIND --size full --seeds reporting --skip 100 --count 20     # add --cluster for real processes
```

Each row is 20 rehearsals, and a second checker that shares no code with Tieline accepted every schedule. **None was
refused.** A run is *too dear* if it costs 0.1% more than the best schedule that we know. With nobody slow we mostly know
no other schedule, so a run whose gap bound is over 0.1% is counted as *unknown*. The gap bound is the proven limit on how
much more a schedule costs than the central optimum. The last column has single runs on a replicated cluster
with six workers in each area.

| Kind of day | Seconds | Target | Gap bound, % of cost | Too dear | Real cluster, s |
|---|---|---|---|---|---|
| Ordinary | 8, 11 | | 0.02, 0.04 | 0 | |
| Every call takes 2 s (15501c5, `--skip 200`) | 17, **38** rounds | 20 rounds (**two were over**) | 0.02, 0.08 | 0 | |
| The same, intraday | 4, 5 rounds | 14 rounds | 0.03, 0.09 | 0 | |
| Scarce | 16, 34 | 180 | 0.02, 0.22 | 1 unknown | 7 |
| Solar | 10, 69 | 180 | 0.03, 0.16 | 1 unknown | 98 |
| Negative prices | 8, 14 | 180 | 0.02, 0.08 | 0 | |
| Open borders | 8, 13 | 180 | 0.02, 0.03 | 0 | 10 |
| Priced shortage | 11, 46 | 180 | 0.01, 0.04 | 0 | 13 |
| Price steps | 19, 43 | 180 | 0.02, 0.17 | 1 unknown | 66 |
| A few large units | 29, 39 | 180 | 0.15, 0.57 | 18 unknown | |
| Rival stations | 36, 44 | 180 | 0.34, 0.76 | 20 unknown | 120 |

To save processor time, a rehearsal that had a schedule was made to publish once its solvers had used 200 s. That ended the search
early in many runs, among them all those with rival stations. A real cluster goes on until [the search's time is up](../docs/method.md#5-improve).

One more MW of load moved no flow in any of 20 studies. Of 60 small forecast updates, 59 moved at most 42 MWh in at most
five rounds, and one moved **12,854 MWh** in 17.

Three chains of 96 updates ran at 15501c5, with `suite updates --updates 96 --size full --seeds reporting --skip 200`. The second
checker accepted all 288 schedules. No gap bound was over 0.07%, which proves each within 0.1% of a fresh solve. The updates
add up, so **35** of them moved more than 1,000 MWh, by up to 399,000 MWh in up to 24 rounds. The first such move came at the
3rd, 9th and 43rd update. Four more updates kept the flows, but took six or seven rounds.

### With a slow area

```sh
python -m bench suite slow-area slow-scarce slow-solar --size full --seeds reporting --skip 200 --count 20
```

One area takes 40 s for each call, and the others take 2 s. Each row is 20 rehearsals at 8012bd7. None was refused, and the
second checker accepted all. Where the gap bound was over 0.1%, we compared the schedule with one from a run with nobody slow,
which searched for 20 s. None was more than 0.09% dearer than that, but a longer search might find cheaper schedules.
The last column has three of the studies at 2f0f393, on a replicated cluster with six workers in each area, on a busy host.

| Kind of day | Seconds | Target | Gap bound, % of cost | Real cluster, s |
|---|---|---|---|---|
| Ordinary | 119, 141 | 135, or 240 with networks, which the slowest had | 0.05, 0.11 | 78, 120, 123 |
| The same, intraday | 48, 64 | 75, 170 | 0.05, 0.10 | 62, 50, 46 |
| Scarce | 183, 473 | 540 | 0.07, 0.16 | 132, 142, 247 |
| The same, intraday | 70, 306 | 360 | 0.05, 0.22 | 44, 70, 79 |
| Solar | 128, 265 | 540 | 0.10, 0.46 | 96, 120, 138 |
| The same, intraday | 60, **434** | 360 (**one was over**) | 0.05, 0.18 | 64, 48, 70 |

These seeds do not show the worst case that we know. Of 17 ordinary
[tuning studies](plan-first.md#transits-and-plans-that-the-others-cannot-follow) with a network in every area, two took **303 and 464 s**, and the second was **0.27%** too dear.

### Fifty small studies

```sh
python -m bench suite KIND --seeds reporting --skip 220 --count 5      # 20 of tiny-areas, 15 of medium-areas
python -m bench suite KIND --seeds reporting --skip 220 --count 5 --share-offers
python -m bench central KIND --seeds reporting --skip 220 --count 5 --time-limit 70
```

These are rehearsals of 50 studies, with three or four areas of 5 to 99 units, on ordinary, scarce and solar days. The
reference is the best known schedule, after 70 s of a central search by HiGHS. None was refused. The target is that 49 in 50 are within
0.5%, and none is over 2%. The result depends on whether the areas [consent to offers](../docs/guarantees.md#with-offers).

- **By default they do not, and the target is missed.** Of the 47 studies that have a recorded central search, 43 were within 0.5%, and the others were
  0.71, 0.75, 1.2 and **2.8%** too dear. The gap bounds of the other three were 0.7, 1.2 and 9%. This was measured on the method of 5489f1a with offers
  off, on cores that other programs were using too.
- **With consent,** at 461d2fe, 47 of the 48 that had a reference were within 0.5%, and one was at 0.52%. The gap bounds of the other two were 0.8 and 1.2%.

Each pair is the median and the worst.

| Kind | Units in an area | Studies | Excess cost by default, % | Seconds | With consent, % | Seconds |
|---|---|---|---|---|---|---|
| `tiny-areas` | 5 to 15 | 20 | 0.05, **2.77** | 120, 120 | 0.01, **0.52** | 80, 120 |
| `small-areas` | 5 to 40 | 5 | 0.01, 0.20 | 40, 120 | 0.01, 0.07 | 55, 85 |
| `small-scarce` | 5 to 40 | 5 | 0.02, 0.19 | 120, 120 | 0.01, 0.02 | 75, 120 |
| `small-solar` | 5 to 40 | 5 | 0.04, 0.22 | 120, 120 | 0.06, 0.09 | 78, 120 |
| `medium-areas` | 40 to 99 | 15 | 0.01, 0.21 | 19, 120 | 0.01, 0.05 | 22, 120 |

A scarce study from [an earlier batch](offers.md#on-unseen-studies) is **1.5%** too dear with offers, and was 3.0% without. Eight studies of that
batch also ran at ba4f1fe, with offers, on a replicated cluster with six workers in each area. They took 1 to 75 s, and all but that one were
within 0.03%.

### Rival stations and large units

These figures are from tuning seeds, and [the journal](improving.md#rival-stations-and-a-few-large-units) has
the details. With rival stations at full size, the first agreement was within 0.054% of a hand-made rota in all eight
studies. With a few large units among 100 to 140 small ones, four runs were within 0.012% of 300 s of a central search. At
full size **we have no independent reference** for that kind of day. Searching for 300 s gained 0.011% in each of two studies.

### Against the earlier method

`python bench/main_job.py --workers 1 --intraday wind-forecast` ran alternately on eb95a54 and f238b75, on a machine with
32 cores that ran nothing else. The cold runs were 0.002% cheaper. The new forecast's runs were 0.02% dearer in the first
study, and 0.04% cheaper in the second.

| Study | Cold at eb95a54, s | At f238b75 | New forecast at eb95a54, s | At f238b75 |
|---|---|---|---|---|
| `--fleet ferc --networks all --seed 20201` | 4.0, 3.5, 3.6 | **4.2, 4.0, 4.0** | 2.3, 2.0, 2.0 | 2.2, 2.0, **2.5** |
| `--fleet pglib --networks some --seed 20202` | 4.1, 3.9, 5.0 | 4.7, 3.9, 4.1 | 1.9, 1.9, 2.2 | **2.4, 2.4, 2.3** |

**The target of being no slower is missed.** By the medians, the cold runs take 12% and 0% longer, and the new forecasts
11% and 26%. That is at most half a second. The whole benchmark uses 17% more processor time, and the coordinator
uses 71 to 89 ms in each round against 35 to 54.

The same trials ran `python -m bench load throughput --workers 2 --batches 2`, and its forerunner at eb95a54. The first
batch also pays for starting the solvers. **The target of 300 what-ifs an hour for each core is missed.**

| | eb95a54 | f238b75 |
|---|---|---|
| What-ifs an hour for each core, first batch | 89, 123, 119 | **179, 173, 175** |
| The same, second batch | 115, 129, 126 | **226, 230, 191** |
| The coordinator's memory, MB | 272 to 292 | 310 to 320 |
| A worker's memory, MB | 604 to 610 | 660 to 664 |

The rest are single trials of 5161e39 on a busy host. On eight cores, publishing runs took 1.03 times as long beside 40
what-ifs, and all of those finished. On two cores, a full-size cluster took 48 s to start and 27 s for a run, against 27
and 19 s at eb95a54. While idle it used 1.0 cores, against 0.7. [The journal](processor-time.md) says where the
time goes.

### Real grids and operators' engines

These figures are from the commits named in the linked pages.

| Case | Result |
|---|---|
| RTS-GMLC with reactances, four days, real cluster, at 804a558 | 20 to 50 s, against a target of 60. The gap bound was 0.20 to 0.74%, and over its target on one day: **0.58%** against 0.5. |
| Full size with reactances, two seeds, rehearsed at 1174952 | Single buses: 6 s and 0.01%. Networks: 33 s and 0.04%. One area at 40 s: 198 s and 0.03%. |
| Three to twelve small areas with reactances, the same | Seven of eight runs took 8 to 110 s. The eighth had an agreement after 13 s, with a gap bound of **6.6%**, and we stopped its search. A cost within 0.5% of the best central schedule is **not shown** for nine to twelve areas. |
| [Six public grids of 800 to 2,900 buses](../docs/performance.md) with reactances, real cluster | 39 to 225 s. Four had gap bounds under 0.5%, and two of about **6%**. `case3022_goc`, rehearsed, had **no agreement** after 770 s. |
| [`case4661_sdet` and `case793_goc`](../docs/performance.md) with scheduled exchanges, real cluster | 182 s with a gap bound of 0.23%, and 120 s with one of **5.8%**. |
| [10,000 buses](../docs/performance.md), two grids, real cluster | 29 and 120 s. The target of three times the speed of eb95a54 is **not shown**. Earlier rehearsals gave 2.3 and 1.9 times, and only the second grid has become faster since. |
| [1, 4 and 12 integer-only areas](integer-only.md#figures-after-these-changes) at 40 s, 20 rehearsals each, cold | 117, **402** s; 282, **652** s; 400, **560** s. The targets of 180, 390 and 480 s were met by 19, 18 and 18 runs. One run was too dear, at **0.82%**, and none was refused. |
| The same, intraday | 66, 76 s; 152, **758** s; 140, **481** s. The targets of 130, 210 and 320 s were met by 20, 19 and 18 runs. One run was too dear, at **0.11%**. |
| 4 and 12 such areas, two studies each, real cluster | Cold 245 and 283 s; 321 and 361 s. Intraday 144 and 151 s; 120 and 121 s. |
| 4 and 12 such areas, eight scarce days each, rehearsed | 448, 638 s; 605, **850** s. None was refused, but **four** were too dear, by up to 0.37%. |
| [Egret in one RTS-GMLC area](connecting-engines.md), four days, rehearsed | Two days met the aim of 4 calls and 0.5%. The winter day was **0.91%** too dear, and we stopped the autumn one after **6 calls**. Without its prices only one day met the aim. The method had been tuned on these days. |

## The targets before 0634bfae

This was the performance page's table of targets, for several commits. Its rows without one are for d001542b on 32 cores, and a † marks rehearsals at bc9436ec, six each,
with `--size full --seeds reporting --skip 23100 --count 6`. Seeds A are 43000, 43003 and 43004. Many of these cases have not been timed since.

Misses are in bold. A pair is the median and the worst. Each command follows `python -m bench`, with the seeds after it.
An *engine* is a mixed-integer solver at 40 s a call, and its [twin](../docs/solvers.md) is a quick model of it. *Dear* compares with the best known schedule.
In the `suite` rows, a lone target time is for the median, and updates are small.

These are single runs at commit 37555db6 for the first four rows, and bb95e802 for the next three. Only Tieline's own validator judged those.
The journal says [where their time goes](where-the-time-goes.md).

| Case | Target | Measured | Command |
|---|---|---|---|
| 60 areas, an ordinary day | 20 s; update 12 s | **26 s; update 20 s**; gap 0.04% | `timeline continent`, 150100 |
| A scarce day | 50 s | **80 s**; update 43 s; gap **0.21%** | The same, 150101 |
| A solar day | 50 s | **192 s**; update 34 s; gap **0.85%** | The same, 150102 |
| With storage, N-1, losses and six hydro areas | 60 s; update 30 s | **65 s; update 46 s**; gap 0.08% | `timeline continent-hydro`, 150103 |
| With three areas at 40 s a call | 150 s | **329 s**; update 54 s; gap **0.16%** | `timeline continent-slow`, 150109 |
| 13,659 buses in 16 areas, with N-1 | 90 s | **123 s**; update 31 s; gap 0.06% | `timeline europe-n1`, 150104 |
| 20,758 buses in 24 areas, with 521 ties | 90 s; update half of it | 72 s; **update 47 s**; gap **0.24%** | `timeline many-ties`, 150105 |
| A congested grid of 3,022 buses, at 5b8f1cbf on eight cores | A first agreement in 90 s | 67 s; published after 324 s | `timeline congested-3022 --deadline 360s`, 5 |
| 1,023 nodes on [28 machines](thousand-nodes.md) with faults, at 10058fc6 | 180 s; updates 75 s; coordinator 1.5 GB | 84 s, gap **0.13%**; updates 60 to **81 s**; **1.9 GB** | `at-scale`, 145900 |

In [rehearsals](the-slowest-runs.md), one slow area in twelve took 92 s at the median and 205 s at worst, against targets of 110 and 240 s.
One engine took 142 and 168 s, and twelve with twins 56 and 94 s.

The other cases have not been timed since commit d001542b.

| Case | Target | Measured | Command |
|---|---|---|---|
| 12 areas, 48 hours | 2.5 s; 18 core-seconds | **3.3, 4.2 s; 22, 24 core-seconds**; gaps to 0.05% | `targets hours`, seeds A |
| 12 areas, 192 quarter-hours | 5 times that processor time | 2.9, 3.3 times; 9.9, 12.6 s | `targets quarter-hours`, seeds A |
| 12 areas of 1,000 buses | 60 s | **63 s**; gap **0.102%** | `targets large-networks`, 43040 |
| 60 areas with storage, N-1, losses and 120 flow-based rows | 120 s; update 60 s; coordinator 1 GB | 43 s; update 28 s; 478 MB; gap 0.06% | `targets continent-real`, 43030 |
| 60 engines with twins | 240 s; update 150 s | 118 s; gap **0.102%**‡ | `targets continent-twins`, 42004 |
| 12 engines with relaxations as twins† | 60, 110 s; update 60 s | 53, 101 s; update 45, 85 s; gaps to **0.21%** | `suite twins` |
| With twins 5 to 10% off† | 190 s; update 150 s; 0.3% dear | 136, 181 s; update 132, 765 s; up to **0.45%** dear | `suite approximate-twins` |
| Without twins† | 810 s at worst | 441, 481 s | `suite all-engines` |
| 96 updates with absences, on 20 cores | 30 s | 20, **128 s**; **[hung](final-proof.md#the-continental-day) after 81**, unchecked | `absence`, 44003 |
| The coordinator's leader dies, 60 areas | 5 s more | 0.3 s more | `failover --study STUDY --only 'coordinator killed mid' --repeats 1` |
| Other commands, 60 areas | Under the run's 36 s | `up` 31 s, `check` 15, `load` 7, `validate` 6, `status` 4, `export` 1; `run --out` adds 2 | `targets continent --commands`, 43010 |
| A what-if, 12 areas | 3.6 core-seconds | **10.5 and 11.1**, with the solvers' start | `load what-ifs --reads 0 --fleet pglib`, 43000, 43003 |
| Publishing beside 40 what-ifs | 1.1 times as long | 1.07 and 0.98 | The same |
| Idle, 12 and 60 areas | 0.25 and 1 core | **0.54 and 1.8** | Add `--idle 5` to `targets` |
| A clearing, 60 areas, four cores | 50 ms | Mean 13 ms, worst 18; with 120 rows 37 and **55** | On its own: `go test ./internal/method/coupling -run '^$' -bench Round/192/clear` |

The ‡ row is one cold run, on eight cores with one replica a group.
The † rows are older still. The journal has [later rehearsals of engines and twins](slow-areas-in-a-band.md).
