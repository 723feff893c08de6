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

## The changes

[Cheaper calls](cheaper-calls.md), [firm weights in a spike](firm-spikes.md), [what an update spends](what-an-update-spends.md), [rounding a large mesh at the equilibrium](rounding-at-the-equilibrium.md),
[curves fitted to secants](secants.md) and [a quicker clearing](clearing-with-ridges.md) each say what they gained alone, in rehearsals.

## After, at 6615fb02, against 33868b8a

The two commits ran in turn on 32 idle AMD EPYC cores, each study once and on a new cluster. Both read the same files, from seeds that nobody had used. The second checker accepted all 42 schedules.
Pairs are 33868b8a and then 6615fb02. The other columns are the latter's. Costs and gaps are shares of the whole horizon's cost, which for an update includes the quarter that has passed.
The second turn of 33868b8a waited 63 processor-seconds for its host, and the others 6 to 26.

| Study and seed | Seconds | Limit | Gap, % | Cost, % | Solvers and service, core-s | Longest phases, s |
|---|---|---|---|---|---|---|
| 12 areas, 310010 | 4.5, 3.5 | 2.7 | 0.030, 0.028 | −0.001 | 15, 6 | fix 2.3 |
| 12 areas, 310015 | 2.6, 2.7 | 1.9 | 0.041, 0.037 | −0.005 | 11, 6 | fix 1.5 |
| 12 areas, 310020 | 2.2, 1.7 | 1.0 | 0.027, 0.023 | −0.002 | 9, 4 |  |
| 12 areas, update, 310010 | 2.1, 1.6 | 1.0 | 0.022, 0.019 | +0.001 | 8, 4 |  |
| 12 areas, update, 310015 | 2.7, 2.7 | 2.0 | 0.017, 0.015 | −0.003 | 9, 5 | fix 1.6 |
| 12 areas, update, 310020 | 1.8, 1.4 | 0.8 | 0.022, 0.015 | −0.008 | 7, 4 |  |
| 60 areas, solar, 310012 | 59.5, 39.3 | 15.2 | 0.102, 0.095 | −0.010 | 486, 168 | fix 15.2, confirm 10.1, price 8.6 |
| 60 areas, solar, 310017 | 57.3, 47.4 | 18.9 | 0.158, 0.152 | −0.011 | 605, 210 | price 15.2, confirm 15.0, fix 12.8 |
| 60 areas, solar, 310022 | 45.5, 27.4 | 13.6 | 0.108, 0.079 | −0.027 | 435, 127 | confirm 8.2, price 7.8, fix 7.0 |
| 60 areas, hydro, 310013 | 39.7, 33.0 | 15.9 | 0.081, 0.075 | −0.005 | 396, 140 | fix 9.0, confirm 8.0, price 6.8 |
| 60 areas, hydro, 310018 | 38.1, 29.7 | 16.2 | 0.069, 0.056 | −0.018 | 343, 122 | confirm 7.4, fix 6.5, price 6.3 |
| 60 areas, hydro, 310023 | 43.2, 30.6 | 19.6 | 0.079, 0.062 | −0.007 | 377, 127 | confirm 10.6, price 7.4, fix 5.3 |
| 60 areas, hydro, update, 310013 | 26.3, 20.3 | 10.9 | 0.049, 0.049 | −0.003 | 237, 95 | confirm 6.1, fix 4.4, price 3.2 |
| 60 areas, hydro, update, 310018 | 26.9, 18.3 | 10.8 | 0.033, 0.033 | −0.002 | 220, 84 | confirm 5.9, fix 3.7, price 2.9 |
| 60 areas, hydro, update, 310023 | 29.2, 21.6 | 16.2 | 0.041, 0.044 | −0.001 | 238, 88 | confirm 7.6, fix 6.3, price 2.2 |
| 13,659 buses, N-1, 310010 | 67.2, 56.6 | 43.5 | 0.106, 0.074 | −0.032 | 259, 93 | fix 29.5, dispatch 7.7, price 7.6 |
| 13,659 buses, N-1, 310015 | 144.6, 44.1 | 36.3 | 0.173, 0.076 | −0.096 | 210, 78 | fix 19.1, dispatch 8.4, price 6.3 |
| 13,659 buses, N-1, 310020 | 150.0, 50.9 | 45.8 | 0.076, 0.081 | +0.006 | 240, 81 | fix 24.0, dispatch 7.5, price 7.4 |
| 13,659 buses, N-1, update, 310010 | 46.4, 32.5 | 27.7 | 0.027, 0.022 | −0.035 | 176, 54 | fix 11.3, confirm 5.6, dispatch 5.0 |
| 13,659 buses, N-1, update, 310015 | 94.9, 36.5 | 30.3 | 0.033, 0.028 | −0.086 | 182, 61 | fix 13.0, confirm 7.5, dispatch 5.4 |
| 13,659 buses, N-1, update, 310020 | 39.2, 41.6 | 38.0 | 0.026, 0.029 | +0.002 | 203, 65 | fix 13.8, confirm 9.6, dispatch 6.4 |

## What stands in the way

- **Solar days take 2 to 2.6 times their limit, and one of three was not proven within 0.1%.** Pricing still takes 24 to 46 rounds. Seeds 192002 and 43017 were proven within 0.21 and 0.16% on a smaller machine.
- **A hydro area's confirming is no quicker.** It is 6 to 11 s of a run, and takes 25 to 50 interior steps a call.
- **On 13,659 buses the run is one area's work:** it is within 1.3 times that area's processor time. No area was spread over more cores.
- **The solvers' calls are 11 to 36% cheaper, and not half.** No kernel now has over about 16% of a thermal area's time.
- **The service is still a quarter of the processor time.** The gateways' profile is flat, and nothing in them was changed.
- **`many-ties-n1` was proven within only 0.36% in a rehearsal.** The central solver found no feasible schedule for it, or for four other large grids, so nobody knows how dear it is.

**Not measured on 32 cores after the changes:** ordinary and scarce days, slow areas, the brief's size beside its slow area, `many-ties-n1`, the dear grid of W2610 and the grids that were kept out of tuning.
The limit from first principles, which is the chain of calls with each area on cores of its own, is not in the tables either. A rehearsal gives it.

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
