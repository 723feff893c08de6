# The figures at continental size

This file has the runs on clusters behind [the performance page](../docs/performance.md), failed ones included. Unless stated, the machine had 32 cores of an
AMD EPYC and 128 GiB, and ran nothing else, although its host was shared. A gap is the proven bound, in per cent of the cost.
The *second checker* shares no code with Tieline.

## After the work on hard days and twins

Each row is one run of `python -m bench targets CASE --seed SEED --count 1`. An ordinary day's update is a new wind forecast, and a scarce or solar day's is a small one.
No old commit ran alternately with these, and the continents' seeds differ from [the earlier series](#before-the-work-on-hard-days). So they measure no gain.

### Continents

| Study | Commit | Cold, s | Core-seconds | Rounds | Gap | Update, s | Its gap | Checked by |
|---|---|---|---|---|---|---|---|---|
| `continent`, 42001, scarce | 02ea18d7, on a busy host | **82.2** | 1,475 | 86 | **0.271** | 12.3 | **0.295** | The validator |
| The same | 88805110 | **68.6** | 1,331 | 79 | **0.262** | 11.9 | **0.284** | The validator |
| `continent`, 42002, solar | 02ea18d7, on a busy host | 55.0 | 1,016 | 61 | **0.128** | 14.8 | **0.153** | The validator |
| The same | 88805110 | 49.7 | 939 | 61 | **0.128** | 12.1 | **0.154** | The validator |
| `continent-real`, 42003, ordinary | 02ea18d7 | 38.1 | 651 | 37 | 0.054 | 22.6 | 0.043 | The validator |
| The same | 88805110 | 38.4 | 666 | 37 | 0.054 | 22.2 | 0.043 | The validator |
| `continent-twins`, 42004, ordinary | e051887f | **Refused at 420** | 5,629 | 52 | | | | |
| The same | 4184defe | **Refused at 420** | 4,893 | 51 | | | | |
| `continent-slow`, 42005, ordinary | 4184defe | 240.5 | 1,572 | 92 | **2.200** | **161.5** | **0.768** | Both checkers |
| `continent-real`, 42006, scarce | 4184defe | 68.6 | 1,207 | 70 | **0.109** | 12.6 | **0.239** | Both checkers |

The last four runs were on fresh seeds, and had `--deadline 420s` instead of the benchmark's 900 s. The last two studies were to run at e051887f too, and were skipped there for lack of time.
On seed 42003 at 88805110, the coordinator peaked at 454 MB and `up` took 25 s.

**Sixty engines with twins never published.** The twins had settled after 21 s, but confirming then went on until 193 s in one run and 228 s in the other.
Every engine was then asked for a `plan` and a certificate, and confirming began again. That looks like the fall-back to the engines' own rounds, but the cause was not traced.
The largest rehearsal in [twins.md](twins.md#results) had thirty smaller areas, and took 58 s.

**Three slow areas left a gap of 2.2% on an ordinary day.** The others had 52 `fix` calls each, against five on the earlier series' ordinary day. Whether the schedule is dear or the bound is weak is unknown.

Each cell below has the number of calls, the seconds of the run between which they fell, and their summed and longest elapsed seconds.

| Call | Twins, e051887f | Twins, 4184defe | Three slow | Its update | Every feature, scarce | Its update |
|---|---|---|---|---|---|---|
| `quote` or `keep` | 60; 0-2.7; 79, 1.9 | 60; 0-2.1; 62, 1.6 | 57; 0-2.0; 63, 1.6 | 57; 0-3.3; 79, 2.0 | 60; 0-2.1; 60, 1.6 | 60; 0-4.7; 102, 4.2 |
| `price` | 900; 2.8-10.4; 257, 1.2 | 900; 2.2-9.6; 254, 1.1 | 798; 3.4-52.1; 237, 1.3 | 456; 3.3-52.7; 86, 0.5 | 1,560; 2.6-22.5; 651, 1.3 | |
| `bound` | 120; 10.7-266.4; 55, 1.3 | 120; 9.8-299.0; 49, 1.3 | 116; 52.3-116.7; 42, 0.6 | 61; 53.0-141.3; 19, 0.6 | 68; 22.8-67.1; 60, 3.9 | |
| `plan` | 60; 192.5-232.5; 2,397, 40 | 60; 227.8-267.9; 2,397, 40 | 3; 8.8-48.8; 120, 40 | 3; 11.4-51.4; 119, 40 | | |
| `certify` | 60; 232.7-265.5; 676, 32.5 | 60; 268.1-298.1; 583, 29.6 | | | | |
| `transit` | | | 195; 49.0-121.5; 44, 0.7 | 144; 51.5-157.9; 39, 0.7 | | |
| `fix` | | | 2,964; 53.6-117.9; 629, 7.4 | 2,280; 53.7-158.4; 524, 1.8 | 1,440; 25.7-59.9; 609, 6.5 | |
| `settle` | 1,380; 12.0-21.7; 204, 0.6 | 1,380; 11.3-20.4; 198, 0.5 | 342; 118.0-121.6; 74, 0.9 | 285; 70.9-74.6; 59, 0.8 | 300; 60.0-62.5; 76, 0.5 | |
| `confirm` | 478; 21.7-388.1; 14,868, 40 | 418; 20.4-379.5; 12,511, 40 | 171; 121.6-239.1; 231, 40 | 201; 74.6-141.1; 142, 40 | 174; 62.6-66.3; 48, 1.8 | 82; 4.7-11.6; 182, 6.1 |
| `appraise` | | | 171; 239.2-240.3; 34, 0.4 | 171; 158.5-161.1; 25, 2.1 | 174; 67.2-68.3; 34, 0.5 | 171; 11.6-12.4; 23, 0.3 |

| Cold run | Core-seconds of solvers, workers, gateways and coordinator | Peak MB of a worker, a gateway and the coordinator | `up`, s |
|---|---|---|---|
| Twins, e051887f | 4,229; 470; 788; 142 | 643; 77; 533 | 29.3 |
| Twins, 4184defe | 3,552; 456; 752; 133 | 632; 77; 460 | 23.6 |
| Three slow | 748; 265; 467; 91 | 544; 142; 656 | 23.8 |
| Every feature, scarce | 905; 93; 164; 45 | 768; 84; 459 | 24.3 |

### Twelve areas

The case is `hours`, and both checkers accepted every result. The first five ran at 9d0f53d1, on 20 cores of another machine. Larger studies from seeds 41001 to 41003 had been used in tuning.
The last three are fresh. They ran at 4184defe with `--replicas 1`, on four cores of a busy machine.

| Study | Cold, s | Core-seconds | Rounds | Gap | Update, s | Its gap |
|---|---|---|---|---|---|---|
| 41000, ordinary | 1.54 | 14.0 | 33 | 0.033 | 1.12 | 0.022 |
| 41001, scarce | 2.24 | 16.5 | 35 | 0.053 | 0.60 | 0.078 |
| 41002, solar | 1.66 | 12.8 | 28 | 0.026 | 0.56 | 0.060 |
| 41003, ordinary | 1.61 | 12.8 | 27 | 0.024 | 1.50 | 0.028 |
| 41004, ordinary | 1.29 | 10.7 | 26 | 0.031 | 0.88 | 0.027 |
| 42010, ordinary | 4.93 | 16.2 | 28 | 0.038 | 3.55 | 0.030 |
| 42011, scarce | 6.62 | **22.5** | 42 | 0.069 | 1.75 | 0.089 |
| 42012, solar | 4.73 | 15.9 | 33 | 0.038 | 1.92 | 0.066 |

An independent linear programme judged the border prices of those last three studies: 1,440 of each cold run, and the 1,080 in each update's open periods. All were right.
These continents' prices were not judged.

### Rehearsals

The page's other figures are from rehearsals, which have their own entries.

| Figures | Entry | Seeds |
|---|---|---|
| Engines with twins | [twins.md](twins.md#results) | Twenty fresh. Four with approximate twins were repeated after a threshold had been chosen on them, and one of those had been refused. |
| Engines without twins, and one slow area | [one-stand-in.md](one-stand-in.md#unseen-seeds) | Few, and partly used in tuning |
| The hardest days at twelve areas | [fitted-prices.md](fitted-prices.md#rungs) | Used in tuning, like those of [rounding.md](rounding.md) |
| Twelve areas of 1,000 buses | [pockets.md](pockets.md#unseen-seeds) | Fresh. So were ten areas with every feature, whose gaps were **0.51%** on a scarce day and **0.32%** on a solar one. |

`case3022_goc` with reactances was rehearsed once more, and took 349 s at a gap of **28%**. RTS-GMLC's winter day, 2020-01-27, ran in quarter-hours on a cluster of one replica
and four cores, without improving. It took 34 s at a gap of **3.5%**, and with reactances 47 s at **3.0%**. The solver was tuned on both grids.

## Before the work on hard days

Each command of this series also had `--checker`, with the second checker.

### Twelve areas and 48 hours

`python bench/main_job.py --fleet pglib --seed 41000 --intraday wind-forecast --idle 5` ran alternately on two commits. Both checkers accepted every result.

| | 8262d353 | 1985c8a5 |
|---|---|---|
| Cold, s | 5.53, 4.42, 5.36 | 3.03, 2.50, 2.68 |
| Its core-seconds | 51.3, 39.3, 47.1 | 24.3, 18.9, 19.3 |
| The median run's solvers, workers, gateways and coordinator | 26.0, 5.9, 11.1, 4.2 | 11.9, 2.3, 4.0, 1.1 |
| Its rounds, gap and cost | 57; 0.015%; 331,874,130 | 36; 0.030%; 331,924,404 |
| New forecast, s | 3.60, 3.56, 4.00 | 2.02, 1.82, 1.92 |
| Its core-seconds | 32.7, 29.7, 33.2 | 15.0, 13.8, 14.2 |
| Its rounds and gap | 54; 0.020% | 26; 0.020% |
| Idle, cores | 1.21, 1.15, 1.25 | 0.43, 0.42, 0.44 |

### Sixty areas

Each study ran once at 1985c8a5, with `python -m bench targets CASE --seed SEED --count 1 --details --deadline 200s`.
The first also had `--commands --idle 5`. Its update is a new wind forecast, and that of the others is a small one.

| Study | Cold | Update | Checked |
|---|---|---|---|
| `continent`, 41000, ordinary | 32.8 s, 43 rounds, gap 0.044% | 19.2 s, 31 rounds, 0.041% | Valid |
| `continent`, 41001, scarce | **142.7 s**, 103 rounds, **0.207%** | **68.5 s**, 79 rounds, **0.142%** | Valid |
| `continent`, 41002, solar | Committed; its last call ended at **187.4 s** | **Unfinished after 111 s** | No |
| `continent-real`, 41003 | Unfinished after 56 s | Not started | No |

We stopped the solar benchmark after 330 s in all, which lost its gap and its checks. The hard days took longer than we had allowed, so
`continent-real` had only 93 s, its start included. That says nothing about its target. The figures of those two come from the workers' logs.
No time was left for `quarter-hours`, `large-networks`, or `hours` with every feature.

The hard days lose their time after pricing: the scarce one in 50 `fix` calls for each area, and the solar one in 43 of them and then in `confirm`.
Below, each cell has the number of calls, the seconds of the run between which they fell, and their summed and longest elapsed seconds.

| Run | `quote` or `keep` | `price` | `bound` | `fix` | `settle` | `confirm` | `appraise` |
|---|---|---|---|---|---|---|---|
| Ordinary | 60; 0-2.6; 77, 2.0 | 1,200; 2.7-12.8; 301, 1.2 | 120; 11.2-13.4; 43, 0.7 | 300; 13.5-22.5; 220, 2.9 | 360; 22.6-26.5; 118, 0.7 | 199; 26.6-30.6; 59, 1.1 | 180; 30.7-31.5; 28, 0.3 |
| Its update | 60; 0-2.5; 56, 1.5 | 600; 2.6-5.2; 80, 0.4 | 60; 5.3-5.6; 12, 0.3 | 180; 5.7-10.8; 121, 1.8 | 360; 10.9-13.6; 78, 0.4 | 234; 13.6-17.6; 55, 1.1 | 180; 17.6-18.3; 21, 0.3 |
| Scarce | 60; 0-2.4; 58, 1.8 | 1,980; 2.5-42.6; 945, 2.9 | 240; 25.4-43.7; 126, 1.2 | 3,000; 43.7-129.0; 1,304, 3.7 | 360; 129.1-132.6; 105, 0.6 | 188; 132.7-140.5; 99, 3.4 | 180; 140.5-141.9; 38, 0.6 |
| Its update | 60; 0-3.4; 78, 2.1 | 1,440; 11.1-19.9; 172, 0.5 | 130; 17.8-62.4; 54, 4.0 | 1,440; 20.5-53.2; 476, 3.2 | 600; 53.3-64.6; 110, 0.7 | 479; 3.4-66.9; 252, 7.5 | 180; 66.9-67.8; 24, 0.3 |
| Solar | 60; 0-2.3; 60, 1.7 | 2,160; 2.4-27.6; 628, 1.1 | 257; 17.9-81.0; 125, 4.1 | 2,580; 28.4-82.2; 932, 5.2 | 300; 82.3-84.5; 66, 0.4 | 535; 84.6-187.4; 893, 10.2 | None |
| Its update, stopped | 60; 0-2.7; 60, 1.8 | 960; 9.6-14.0; 98, 0.3 | 120; 12.9-14.8; 28, 0.7 | 240; 14.9-24.4; 159, 3.2 | 300; 24.5-26.9; 71, 0.4 | 610; 2.8-111.3; 1,022, 7.2 | |
| Every feature, stopped | 60; 0-3.1; 104, 2.7 | 1,440; 3.3-28.4; 627, 2.2 | 120; 24.0-30.3; 79, 1.8 | 179; 30.5-56.1; 416, 10.8 | | | |

| | Solvers | Workers | Gateways | Coordinator |
|---|---|---|---|---|
| Ordinary: core-seconds cold, and in the update | 487, 273 | 56, 34 | 103, 64 | 27, 14 |
| Scarce: the same | 1,585, 738 | 185, 88 | 327, 164 | 74, 35 |
| A node's peak memory, MB: ordinary, scarce | With the worker | 512, 508 | 83, 103 | 390, 607 |

On the ordinary day `up` took 28.3 s, `validate` 5.2, `load` 6.3, `run --out` 35.3, `check` 14.4, `export` 0.8 and `status` 4.1. The idle cluster used 1.97 cores.

### Did anything get worse at twelve areas?

Yes. Most hard days became quicker, but the hardest became slower, and so did nearly every run with a slow or an integer-only area.
These rehearsals compare 8262d353 with 709be8b2. **Each pair is before, then after.** No run was refused, and both checkers accepted every result.

```sh
python -m bench suite scarce solar negative-prices price-steps loops --count 4 --size full --seeds reporting --skip 400 --jobs 32
python -m bench suite slow-area one-engine small-areas --count 6 --size full --seeds reporting --skip 400 --jobs 32
```

We stopped the first command after 125 s of real time. Two of its 20 rehearsals had not ended on each commit, and are marked *stopped*.
Seconds are on the simulated clock, and core-seconds are the solvers' alone.

| Kind | Seed | Seconds | Rounds | Core-seconds | Gap, % | Change in cost, % |
|---|---|---|---|---|---|---|
| scarce | 20400 | 18, 9 | 67, 34 | 44, 17 | 0.006, 0.006 | +0.001 |
| scarce | 20401 | 16, 9 | 55, 33 | 44, 26 | 0.016, 0.014 | -0.001 |
| scarce | 20402 | 26, 44 | 80, 160 | 62, 292 | 0.054, 0.083 | +0.032 |
| scarce | 20403 | 30, *stopped* | 103, - | 187, - | 0.044, - |  |
| solar | 20400 | 16, 10 | 62, 39 | 37, 21 | 0.030, 0.031 | +0.001 |
| solar | 20401 | 14, 7 | 50, 26 | 36, 21 | 0.003, 0.005 | +0.000 |
| solar | 20402 | *stopped*, *stopped* | -, - | -, - | -, - |  |
| solar | 20403 | 16, 9 | 58, 30 | 30, 19 | 0.030, 0.042 | +0.008 |
| negative-prices | 20400 | 13, 7 | 49, 27 | 27, 15 | 0.022, 0.026 | -0.001 |
| negative-prices | 20401 | 18, 10 | 66, 38 | 35, 19 | 0.033, 0.103 | +0.051 |
| negative-prices | 20402 | 18, 10 | 62, 37 | 34, 19 | 0.024, 0.032 | +0.007 |
| negative-prices | 20403 | 16, 9 | 57, 30 | 28, 17 | 0.054, 0.058 | +0.003 |
| price-steps | 20400 | 18, 9 | 65, 34 | 40, 16 | 0.013, 0.011 | -0.003 |
| price-steps | 20401 | 15, 12 | 53, 46 | 39, 25 | 0.006, 0.033 | +0.027 |
| price-steps | 20402 | *stopped*, 44 | -, 160 | -, 208 | -, 0.042 |  |
| price-steps | 20403 | 24, 51 | 89, 192 | 102, 238 | 0.074, 0.052 | -0.006 |
| loops | 20400 | 6, 7 | 20, 27 | 24, 10 | 0.011, 0.012 | +0.000 |
| loops | 20401 | 7, 7 | 22, 26 | 24, 18 | 0.004, 0.016 | +0.004 |
| loops | 20402 | 11, 10 | 41, 38 | 25, 15 | 0.019, 0.025 | +0.003 |
| loops | 20403 | 8, 8 | 25, 30 | 23, 18 | 0.032, 0.058 | +0.014 |
| slow-area | 20400 | 119, 91 | 21, 26 | 24, 11 | 0.009, 0.099 | +0.020 |
| slow-area | 20401 | 122, 130 | 22, 26 | 30, 18 | 0.030, 0.032 | +0.002 |
| slow-area | 20402 | 136, 148 | 29, 35 | 27, 19 | 0.030, 0.036 | +0.008 |
| slow-area | 20403 | 121, 94 | 20, 26 | 26, 16 | 0.087, 0.083 | -0.004 |
| slow-area | 20404 | 299, 359 | 35, 46 | 33, 16 | 0.097, 0.129 | +0.009 |
| slow-area | 20405 | 120, 128 | 21, 25 | 23, 13 | 0.012, 0.021 | +0.007 |
| slow-area, intraday | 20400 | 44, 78 | 3, 20 | 7, 11 | 0.026, 0.060 | +0.038 |
| slow-area, intraday | 20401 | 50, 56 | 6, 9 | 12, 10 | 0.033, 0.036 | +0.008 |
| slow-area, intraday | 20402 | 48, 58 | 5, 10 | 10, 12 | 0.058, 0.059 | +0.007 |
| slow-area, intraday | 20403 | 50, 96 | 6, 29 | 12, 22 | 0.103, 0.059 | -0.026 |
| slow-area, intraday | 20404 | 250, 260 | 30, 35 | 17, 15 | 0.086, 0.097 | +0.001 |
| slow-area, intraday | 20405 | 48, 56 | 5, 9 | 10, 10 | 0.021, 0.031 | +0.003 |
| one-engine | 20400 | 80, 90 | 21, 26 | 22, 11 | -, - | +0.037 |
| one-engine | 20401 | 80, 94 | 21, 28 | 25, 18 | -, - | +0.009 |
| one-engine | 20402 | 132, 136 | 28, 30 | 24, 16 | -, - | +0.000 |
| one-engine | 20403 | 116, 126 | 20, 25 | 20, 15 | -, - | +0.009 |
| one-engine | 20404 | 466, 484 | 43, 52 | 39, 19 | -, - | +0.059 |
| one-engine | 20405 | 82, 92 | 22, 27 | 21, 12 | -, - | +0.009 |
| one-engine, intraday | 20400 | 64, 86 | 13, 24 | 10, 10 | -, - | +0.032 |
| one-engine, intraday | 20401 | 66, 74 | 14, 18 | 13, 11 | -, - | +0.008 |
| one-engine, intraday | 20402 | 74, 86 | 18, 24 | 12, 16 | -, - | +0.007 |
| one-engine, intraday | 20403 | 66, 82 | 14, 22 | 13, 18 | -, - | +0.010 |
| one-engine, intraday | 20404 | 328, 442 | 31, 50 | 16, 16 | -, - | -0.016 |
| one-engine, intraday | 20405 | 66, 80 | 14, 21 | 11, 12 | -, - | +0.011 |
| small-areas | 20400 | 120, 121 | 480, 482 | 95, 91 | 7.892, 6.504 | +0.019 |
| small-areas | 20401 | 120, 79 | 478, 309 | 131, 98 | 0.461, 0.416 | +0.039 |
| small-areas | 20402 | 120, 121 | 478, 482 | 123, 128 | 3.907, 3.139 | +0.013 |
| small-areas | 20403 | 120, 121 | 478, 482 | 135, 130 | 6.329, 5.065 | +0.002 |
| small-areas | 20404 | 120, 121 | 478, 481 | 96, 100 | 3.023, 2.953 | +0.006 |
| small-areas | 20405 | 28, 21 | 113, 82 | 22, 19 | 0.192, 0.141 | +0.014 |

### What-ifs

`python -m bench load what-ifs --reads 0` ran once, at 709be8b2. **Both targets were missed.** Both checkers accepted all 86 results.
The host was busy: the machine's processors waited 138 s for it, beside 1,801 s of work.

| | Cold, s | New forecast, s | Its withdrawal, s |
|---|---|---|---|
| Alone | 2.14 | 1.76 | 1.71 |
| Beside 40 what-ifs | 2.49 | 2.17 | 1.90 |

The ratio is **1.169**, against a target of 1.1. By themselves, the 40 what-ifs took 47.2 s with one worker in each area, and 8 rounds in the median.
Each used **7.76 core-seconds**, against a target of 3.6: 5.06 in the solvers, 0.67 in the workers, 1.51 in the gateways and 0.52 in the coordinator.
It was the cluster's first batch, so it also paid for starting the background solvers. Of 149 s in calls, `confirm` took 100, `appraise` 15, `fix` 15 and `keep` 10.
The peaks of memory were 884 MB for a worker, 259 MB for the coordinator and 100 MB for a gateway.
