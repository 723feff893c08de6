# The figures at continental size

This file has every run behind [the performance page](../docs/performance.md), failed ones included. The machine had 32 cores of an
AMD EPYC and 128 GiB, and ran nothing else, although its host was shared. Each command also had `--checker`, with a second checker
that shares no code with Tieline. A gap is the proven bound, in per cent of the cost.

## Twelve areas and 48 hours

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

## Sixty areas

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

## Did anything get worse at twelve areas?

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

## What-ifs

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
