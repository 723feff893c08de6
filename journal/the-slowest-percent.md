# The slowest 1%

**The question.** Hard days and large grids should take at most twice the hardware's limit, and be no dearer. This page has the tables from before and after that work,
the comparison with 33868b8a, and what stands in the way. [The earlier tables](where-the-time-goes.md) have the method, and the pages that are linked below have each change.

## Before, at cf1a10e0

Single runs of `python -m bench timeline` on 32 idle AMD EPYC cores, on seeds that nobody tuned on. The validator accepted every schedule that it was given: the update of `many-ties-n1` was not checked.
Pairs are the cold run and its update. The *limit* is the solvers' processor time over 32 cores, or the busiest area's if that is more. An area that uses several cores can beat it.

| Study | Seconds | Limit | Gap, % | Solvers and service, cold, core-s | Computing, and waiting for a core, other areas and the service, % | Why the last were last |
|---|---|---|---|---|---|---|
| Ordinary, 310000 | 23, 14 | 12, 6.5 | 0.068, 0.066 | 371, 108 | 33, 27, 24, 17 | More work: 1.7 times the median |
| Scarce, 310001 | 61, 50 | 23, 20 | 0.072, 0.062 | 739, 223 | 28, 23, 25, 24 | One area's dives |
| Solar, 310002 | 75, 25 | 29, 10 | 0.286, 0.041 | 938, 311 | 26, 22, 27, 25 | Many short tails in confirming |
| Hydro, 310003 | 47, 37 | 28, 21 | 0.087, 0.062 | 499, 166 | 31, 22, 30, 17 | Hydro areas, with 4 times the median work |
| Hydro and three slow areas, 310004 | 138, 74 | 80, 40, in slow calls | 0.130, 0.107 | 654, 351 | 16, 28, 29, 27 | Two calls to each slow solver, and one |
| `europe-n1`, 310005 | 83, 48 | 88, 46 | 0.084, 0.043 | 312, 114 | 36, 0, 49, 16 | One area, with 8 times the median work |
| `many-ties-n1`, 310006 | 157, 108 | 100, 64 | 0.405, not read | 893, 500 | 32, 1, 29, 38 | Two areas, with 3 times the median work |
| The same at 33868b8a | 121, 77 | 65, 42 | 0.537, 0.414 | 634, 460 | 29, 1, 27, 43 | The same two |
| Twelve areas, 310008 | 2.6, 2.0 | 1.6, 1.4 | 0.056, 0.050 | 11, 5 | 48, 0, 29, 23 | More work: 1.9 times the median |

No replica spent a second of a run in fsync. The cold runs' phases were:

| Study | Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|---|
| Ordinary | quote | 60 | 1.99 | 2.46 | 1.79 | 2.10 | 2.23 | 2.33 |
|  | price | 840 | 0.20 | 0.74 | 3.38 | 4.36 | 5.39 | 6.45 |
|  | bound | 60 | 0.41 | 0.72 | 0.42 | 0.58 | 0.73 | 0.81 |
|  | fix | 360 | 0.32 | 2.44 | 3.51 | 4.96 | 7.39 | 8.08 |
|  | settle | 120 | 0.27 | 0.51 | 0.54 | 0.78 | 1.08 | 1.19 |
|  | confirm | 181 | 0.35 | 1.07 | 1.16 | 1.73 | 2.75 | 3.04 |
|  | appraise | 180 | 0.13 | 0.26 | 0.43 | 0.57 | 0.69 | 0.79 |
| Scarce | quote | 60 | 1.19 | 1.78 | 1.04 | 1.32 | 1.65 | 1.74 |
|  | price | 1320 | 0.46 | 1.00 | 10.41 | 14.65 | 18.62 | 25.88 |
|  | bound | 64 | 0.48 | 2.20 | 0.47 | 0.71 | 3.30 | 3.42 |
|  | fix | 512 | 0.55 | 3.53 | 6.67 | 10.83 | 20.29 | 21.81 |
|  | settle | 120 | 0.27 | 0.45 | 0.55 | 0.75 | 0.93 | 1.04 |
|  | confirm | 213 | 0.39 | 1.32 | 1.64 | 2.69 | 4.97 | 5.18 |
|  | appraise | 180 | 0.16 | 0.36 | 0.51 | 0.80 | 0.89 | 0.97 |
| Solar | quote | 60 | 1.60 | 2.46 | 1.48 | 1.96 | 2.33 | 2.45 |
|  | price | 1800 | 0.27 | 0.90 | 9.12 | 12.95 | 16.30 | 23.78 |
|  | bound | 67 | 0.39 | 0.82 | 0.43 | 0.75 | 1.17 | 1.40 |
|  | fix | 556 | 0.40 | 2.89 | 5.90 | 8.86 | 16.26 | 18.33 |
|  | settle | 120 | 0.26 | 0.42 | 0.51 | 0.77 | 0.85 | 1.05 |
|  | confirm | 985 | 0.34 | 3.81 | 10.13 | 17.23 | 22.75 | 26.86 |
|  | appraise | 180 | 0.16 | 0.27 | 0.49 | 0.66 | 0.79 | 0.89 |
| Hydro | quote | 60 | 1.46 | 2.09 | 1.26 | 1.54 | 1.88 | 2.29 |
|  | price | 840 | 0.24 | 0.81 | 4.05 | 5.17 | 6.07 | 7.55 |
|  | bound | 66 | 0.76 | 1.85 | 0.70 | 1.22 | 3.51 | 3.71 |
|  | fix | 180 | 1.12 | 7.11 | 3.49 | 5.19 | 15.80 | 16.21 |
|  | settle | 120 | 0.31 | 1.10 | 0.62 | 1.68 | 2.32 | 2.51 |
|  | confirm | 237 | 0.48 | 2.04 | 1.97 | 3.66 | 10.45 | 10.83 |
|  | appraise | 178 | 0.19 | 1.12 | 0.58 | 1.46 | 2.42 | 2.56 |
| `europe-n1` | quote | 16 | 1.09 | 3.81 | 1.06 | 3.74 | 3.84 | 3.89 |
|  | price | 496 | 0.04 | 0.29 | 1.44 | 3.94 | 4.92 | 5.89 |
|  | fix | 721 | 0.05 | 0.97 | 3.10 | 9.56 | 39.37 | 40.98 |
|  | settle | 848 | 0.04 | 0.22 | 1.98 | 7.10 | 8.94 | 10.17 |
|  | confirm | 16 | 0.27 | 1.86 | 0.26 | 1.10 | 1.86 | 1.89 |
|  | dispatch | 1440 | 0.03 | 0.22 | 3.06 | 10.57 | 16.00 | 18.37 |
| `many-ties-n1` | quote | 24 | 1.23 | 3.25 | 1.24 | 1.71 | 3.27 | 4.01 |
|  | price | 792 | 0.06 | 0.66 | 2.65 | 4.19 | 5.76 | 9.69 |
|  | bound | 27 | 0.10 | 5.13 | 0.10 | 0.70 | 6.19 | 6.42 |
|  | fix | 2160 | 0.04 | 1.14 | 8.15 | 20.47 | 44.23 | 53.36 |
|  | settle | 1752 | 0.07 | 0.21 | 4.85 | 8.61 | 17.79 | 23.14 |
|  | confirm | 188 | 0.42 | 2.28 | 3.06 | 9.91 | 14.69 | 15.65 |
|  | check | 216 | 0.13 | 0.33 | 1.10 | 2.22 | 2.92 | 4.28 |
|  | dispatch | 5280 | 0.05 | 0.10 | 10.40 | 18.26 | 21.72 | 39.45 |

What followed from it:

- **The tails were a few areas' dives:** the hydro areas', and those of the largest area of a public grid. Their calls had to get shorter.
- **The coordinator's clearing took 7 s of pricing on scarce and solar days,** while every area waited.
- **An update lost 10 to 13 s on large grids in trying to hold the old flows,** and then priced anew all the same. The scarce day's did likewise.
- **The joint dispatch took a quarter of a large grid's cold run, and a third of its update.**
- **The fix of W2610 had made `many-ties-n1` 0.13% cheaper, and 30% slower.**

## The question for many machines

How long does the project's full target take when every area has cores of its own, and does it keep its promises there? That is sixty areas with stores, hydro areas, N-1, losses and
flow-based rows, of which three take 40 s a call and one is absent, with leaders killed in mid-run. On one machine of 32 cores an area waits for a core a quarter of the time, and a replica's
death costs no network. So one machine cannot answer it.

The smallest cluster that can has two cores for each area: fifteen machines of eight cores, each with four workers and twelve gateway replicas of other groups. The coordinator has three of four cores, and the clients one of eight.

### On many machines

One run at 6615fb02, of seed 310009, which held those 140 cores for twelve minutes. It had 243 nodes with TLS, ten reads a second, no what-ifs, and no added delay or loss.
The machines were virtual AMD EPYCs that can differ by a factor of two, and their traffic went through tunnels. [The commands](../bench/README.md#separate-machines) had `--storage --contingencies --losses --flow-based --hydro-areas 6`.
The leaders of the coordinator, of a slow area and of a quick one were killed together 30 s into a run, and restarted 20 s later. An update's gap is against the best schedule that keeps the absent area's flows.

| Run | Fault | Seconds | Target, median and worst | Rounds | Gap, % |
|---|---|---|---|---|---|
| Cold | Leaders killed | 99 | 100, 150 | 34 | **0.133** |
| Update 1 | One area's gateways killed, until after the last | 73 | 60, 100 | 28 | 0.090 |
| 2 | | 59 | | 24 | 0.073 |
| 3 | Leaders killed | 57 | | 23 | 0.074 |
| 4 | | 56 | | 25 | 0.076 |

The times meet the targets, and the cold run's gap misses its 0.1%. No area can be absent from a cold run. No leader was changed without need.
The coordinator's replicas used at most 0.7 cores and 579 MB, a gateway 115 MB and a worker 547 MB. The slowest 1% of reads took 0.2 s.

The validator accepted all five versions. **The second checker rejected that of update 2,** in which one store missed its final level by 0.58 MWh ([W2980](bugs/w2980-a-level-missed-on-an-ordinary-day.md)).
