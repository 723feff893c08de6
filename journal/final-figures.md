# The figures on one commit

This file has every run behind [the performance page](../docs/performance.md). The page had mixed several commits, tuned seeds and easy updates, so we measured again
on fresh seeds. Unless stated, the product's code is d001542b's. The machine had 32 cores of an AMD EPYC and 128 GiB, and ran nothing else, although its host was shared.
The validator and an independent second checker accepted every schedule in the tables. Gaps are in per cent of the cost. Prices were not judged.

To save time, a script called the functions of `bench targets` and `bench failover` with the studies generated beforehand, and checked the results afterwards in parallel.
Its deadline for `targets` was 240 s instead of 900 s.

## A real forecast for hard days

The generator gives scarce and solar days only small updates, which took 12 s at sixty areas and flattered the page. `bench/forecast.py` now takes 35% of the wind
from a scarce day, as on an ordinary one, but spares five hours on each side of the peak, where no schedule might be left. A solar day has no wind, and loses 10% of its sun.
Those updates took 22 to 49 s.

## Twelve areas

The two commits ran in turn, on the same files and with the same `bench/`.

| Seed | Commit | Cold, s | Core-seconds | Rounds | Cost | Gap | Update, s | Core-seconds | Cost | Gap | Idle cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 43000 | 8262d353 | 5.81 | 47.1 | 52 | 364,480,902 | 0.025 | 3.61 | 31.4 | 309,942,168 | 0.024 | 1.39 |
| | d001542b | 3.28 | 21.8 | 26 | 364,509,217 | 0.033 | 1.85 | 14.4 | 309,924,067 | 0.027 | 0.51 |
| 43003 | 8262d353 | 8.83 | 58.5 | 58 | 348,384,816 | 0.026 | 5.40 | 39.7 | 298,497,616 | 0.018 | 1.30 |
| | d001542b | 2.94 | 18.4 | 27 | 348,409,816 | 0.031 | 2.15 | 15.4 | 298,794,893 | 0.031 | 0.54 |
| 43004 | 8262d353 | 8.98 | 60.8 | 60 | 311,549,825 | 0.036 | 4.87 | 38.8 | 271,127,969 | 0.034 | 1.51 |
| | d001542b | 4.21 | 24.2 | 29 | 311,576,962 | 0.046 | 3.01 | 18.8 | 271,176,113 | 0.065 | 0.56 |

The medians' ratio is 0.37 for both time and processor time. The aims were a half and a third, or 2.5 s and 18 core-seconds: only the first is met.
Each update starts from its own commit's past, so the two costs of an update are for slightly different problems. The longest single `fix` call took 1.0 to 1.4 s of a cold run.

| Quarter-hours | Cold, s | Core-seconds | Times the hourly day's | Gap | Update, s | Gap | 8262d353, with a deadline of 45 s |
|---|---|---|---|---|---|---|---|
| 43000 | 9.25 | 58.0 | 2.66 | 0.033 | 7.67 | 0.039 | Refused in round 2, after 299 core-seconds |
| 43003 | 9.86 | 61.3 | 3.33 | 0.032 | 7.06 | 0.025 | The same, 299 |
| 43004 | 12.56 | 70.1 | 2.90 | 0.056 | 9.61 | 0.064 | The same, 340 |

**Nine runs were lost.** In the first series, the script that printed the figures failed on every run without a reason for refusal: the six hourly runs, and d001542b's three in quarter-hours.
Their times and verdicts were never seen. The tables have the second series, except for the old commit's quarter-hours, which are from the first.

Sixty idle areas of 20 to 30 units, started in turn and given no run, used 5.58, 5.63 and 5.89 cores at 8262d353, and 1.93, 1.94 and 2.21 at d001542b.

With 1,000 buses (seed 43040), the cold run took **63.4 s**, 355 core-seconds and 135 rounds, at a gap of **0.102**. Its update took 60.2 s and 232 rounds, at 0.082.
The cold run's last `confirm` call ended at 28 s, and `fix` calls went on until 55 s.

### What-ifs

| Seed | Alone: cold, forecast and withdrawal, s | Beside forty | Ratio | Core-seconds each | Of solvers, workers, gateways and coordinator | The forty alone, s |
|---|---|---|---|---|---|---|
| 43000 | 3.00, 1.83, 2.12 | 2.99, 1.95, 2.46 | 1.065 | **10.52** | 6.91, 0.94, 1.93, 0.74 | 66 |
| 43003 | 2.95, 2.24, 2.46 | 2.97, 2.11, 2.42 | 0.980 | **11.08** | 7.03, 1.07, 2.16, 0.82 | 82 |

Each row has 86 checked results, and includes the start of the background solvers. The service alone uses the whole target of 3.6 core-seconds.
The benchmark took 232 and 268 s. At 8262d353 it was stopped after 400 s on seed 43000, while starting its second cluster, and gave no figure. We did not repeat it.

## Sixty areas

| Study | Cold, s | Core-seconds | Rounds | Gap | Update, s | Rounds | Gap | `up`, s | Coordinator, MB |
|---|---|---|---|---|---|---|---|---|---|
| 43010, ordinary | 36.07 | 643 | 34 | 0.047 | 21.23 | 30 | 0.040 | 31.1 | 391 |
| 43011, scarce | **68.90** | 1,374 | 75 | **0.143** | **48.65** | 51 | 0.070 | 23.1 | 523 |
| 43012, solar | **77.42** | 1,328 | 73 | **0.247** | **30.02** | 37 | 0.087 | 23.5 | 476 |
| 43013, ordinary | 34.83 | 588 | 38 | 0.059 | 22.16 | 30 | 0.048 | 24.5 | 389 |
| 43014, ordinary | 33.85 | 546 | 36 | 0.041 | 19.96 | 29 | 0.037 | 24.6 | 405 |
| 43016, scarce | 38.05 | 777 | 44 | 0.057 | 21.68 | 36 | 0.034 | 23.7 | 429 |
| 43017, solar | **Refused at 240** | 2,804 | 105 | | | | | 24.3 | 531 |
| 43030, ordinary, every feature | 42.85 | 744 | 37 | 0.058 | 27.51 | 34 | 0.043 | 25.8 | 478 |

Time allowed seven of the twenty plain studies that the target asks for. Their order was fixed beforehand, with hard days early, and their median is 38 s.

**Solar days lose their time in confirming.** On 43017 that began at 69 s, and took 1,166 calls, the longest of 20 s. Every area was asked for a certificate at 114 s.
No call ended after 215 s, and the deadline found the run waiting for one area, with a mismatch of 3,029 MW. The cause was not traced, nor whether 900 s would have been enough.
On 43012 confirming took 32 s, against 3 s on ordinary days. Scarce 43011 spent 42 s in pricing instead. Ordinary days spend 19 s in `fix`, whose longest call takes 6 to 7 s.

With the coordinator's leader killed in one of the first twelve rounds, 43010 took 36.32 s. The longest later pause between rounds was 6.7 s, as long as that study's longest call.
On the same study `validate` took 6.2 s, `load` 6.8, `run --out` 38.4, `check` 15.1, `export` 0.8 and `status` 4.4. The idle cluster used 1.84 cores.

Thirty clearings on four cores took 12.9 ms on average and 17.7 at worst. With 120 flow-based rows they took 37.5 and **54.9**.

### Three slow areas

This run and the next two sections are for bc9436ec, which is d001542b with a trial change for slow areas.
`python -m bench targets continent-slow --seed 43050 --count 1 --deadline 300s`, an ordinary day, was **refused** while still pricing, in round 31 with a mismatch of 6,403 MW.
Each slow area had answered seven `plan` calls, and the others 1,254 `price` calls in all. Of 1,079 core-seconds, the solvers used only 255.
At d001542b the same study was refused in the same round, with the same mismatch, so the trial change is not the cause.
In [the earlier series](continental-figures.md), seed 42005 had left pricing after one `plan` call.

## HiGHS

`tieline central STUDY --gap 0.001 --time-limit 420s` had one core for each study, while the rehearsals below used the other 28. So it may be quicker on an idle machine, or with more threads.

| Study | Seconds | Schedule | Lower bound | Tieline's cold cost over it, % |
|---|---|---|---|---|
| 43000, hours | 424 | None | 364,397,490 | 0.031 |
| 43003, hours | 425 | None | 348,324,502 | 0.024 |
| 43004, hours | 429 | None | 311,462,768 | 0.037 |
| 43000, quarter-hours | Stopped at 470 | None | | |

We did not try it on sixty areas.

## Rehearsals

```sh
seeds="--seeds reporting --skip 23100"
small="tiny-areas small-areas small-scarce small-solar medium-areas --count 4"
python -m bench suite twins approximate-twins mixed-days slow-area all-engines --size full --count 6 $seeds
python -m bench central $small $seeds --time-limit 60
python -m bench suite $small $seeds
```

None was refused. Lists are for seeds 43100 onwards, and pairs are the median and the worst. The targets ask for twenty studies of each kind, and fifty small ones.

| Kind | Cold, s | Over the best known, % | Update, s | Over the best known, % | Cold gaps within 0.1, and the widest |
|---|---|---|---|---|---|
| `mixed-days` | 9, 7, 24, 8, 7, 6 | 0.002, 0.039 | | | 5; **0.129** |
| `twins` | 52, 56, 101, 51, 53, 50 | 0.001, **0.112** | 45, 45, 45, 85, 41, 45 | 0.001, 0.013 | 5; **0.206** |
| `approximate-twins` | 135, 138, 181, 134, 137, 135 | 0.020, **0.258** | 93, 132, **765**, 131, 131, 136 | 0.001, **0.454** | No proof |
| `all-engines` | 401, 441, 481, 441, 400, 480 | 0.007, 0.066 | 280, 280, 400, 361, 360, 320 | 0.001, 0.032 | No proof |
| `slow-area` | 80, 89, 134, 86, 131, 81 | 0.016, 0.033 | 46, 44, 44, 44, 44, 46 | 0.054, **0.152** | 3; **0.123** |

| Kind | Seconds | Gaps | Worst over the best known, % |
|---|---|---|---|
| `tiny-areas` | 121, 46, 121, 121 | 7.6, 0.14, 3.3, 1.9 | 0.048 |
| `small-areas` | 121, 70, 121, 121 | 2.3, 0.22, 1.6, 1.6 | 0.048 |
| `small-scarce` | 38, 18, 121, 121 | 0.25, 0.03, 15.3, 3.3 | 0.029 |
| `small-solar` | 121, 121, 121, 121 | 2.9, 0.34, 5.7, 0.48 | 0.200 |
| `medium-areas` | 121, 6, 41, 100 | 0.99, 0.08, 0.92, 0.19 | 0.137 |

The central searches were stopped after 480 s, when eleven of the twenty had ended. Those are probably the easier ones, and the other nine are compared only with themselves.
So this does not overturn [the earlier miss](earlier-figures.md#fifty-small-studies), in which 43 of 47 were within 0.5% and the worst was 2.8% too dear.

## Not measured again

Sixty engines with twins were not run, since [their fault](continental-figures.md#continents) is not fixed.
The page's loading time at sixty areas, a gateway leader's death there, and hard days with every feature were not measured. Nor were the public grids.
These are their last single rehearsals of 48 hours, up to the first agreement. The solver was tuned on them, and all but `case3022_goc` ran on an earlier method.

| Case | Reactances | Buses in an area | Ties | Seconds | Gap |
|---|---|---|---|---|---|
| `case793_goc` | yes | 187-309 | 10 | 31 | **5.6** |
| `case2000_goc` | yes | 514-896 | 40 | 31 | 0.04 |
| `case2312_goc` | yes | 381-1,393 | 39 | 113 | **4.9** |
| `case2746wop_k` | yes | 308-1,463 | 49 | 53 | **0.19** |
| `case3022_goc` | yes | 579-1,293 | 24 | 349 | **28** |
| `case10000_goc` | no | 996-3,852 | 155 | 44 | **0.18** |
