# Where the time goes

**The question.** At full size, is a run long because the machine is busy, because of a tail, or because areas wait? A shared machine cannot say, so these runs had 32 cores of their own.

**The method.** Each row is one run of `python -m bench timeline`, on a new cluster with three replicas, TLS and one worker an area. The machine was a virtual one with 32 AMD EPYC cores and 62 GB.
Every result passed the validator. [The benchmark's page](../bench/README.md#where-the-time-goes) defines the columns. The *limit* is the solvers' processor time over 32 cores, or the busiest
area's if that is more. It assumes the same solving, so doing less of it lowers the limit too. All nodes share the machine, so sending costs only processor time, which is in the nodes' core-seconds.

## Before any work on speed, at 8354c184

| Study | Run | Seconds | Limit | Tail, from 90% to the last | Solvers, core-s | Service, core-s | Why the last were last |
|---|---|---|---|---|---|---|---|
| `continent`, ordinary, seed 140000 | cold | 40 | 19 | 12 | 468 | 230 | More work: 2.6 times the median. One bound took 4 s. |
| | update | 20 | 8.5 | 5 | 255 | 126 | More work |
| `continent`, solar, 140002 | cold | 122 | 49 | 33 | 1,578 | 629 | Many short tails, in 4,539 calls to fix units |
| | update | 122 | 38 | 34 | 1,221 | 779 | The same |
| `continent-hydro`, 140003 | cold | 274 | 205 | 227 | 1,055 | 1,245 | More work: one hydro area has 22 times the median |
| | update | 436 | 366 | 411 | 972 | 1,845 | The same area has 66 times |
| `continent-slow`, 140004 | cold | 428 | 166 | 203 | 4,088 | 2,021 | Three slow solvers, and 16,486 calls to fix units |
| | update | 165 | 51 | 102 | 1,229 | 636 | The same |
| `case13659_pegase`, 16 areas | cold | 558 | 348 | 322 | 1,194 | 818 | More work: two areas have 8 and 10 times the median |

A slow solver's 40 s are spent asleep, so the limit does not count them. No run beside one can take under 40 s.

What follows from it:

- **Hydro areas and public grids are all tail.** One or two areas compute while the rest wait, so their calls must get shorter. Sharing the work more evenly cannot help.
- **Solar days and slow areas keep the machine busy** with thousands of calls to fix units, so they need fewer calls.
- **The service is a third of an ordinary run's processor time.** That is 110 ms a call, and it takes cores from the solvers, which spent a third of their calls waiting for one. While a run only waits, it uses 4 cores.
- **Disks do not matter.** No replica spent over 2 s of a run in fsync.
- **Prices with loop flows took 240 rounds and 103 s** on the public grid, after the schedule had been agreed. Nobody had timed them at that size.

### Ordinary, cold

Committed after **40.2 s** and 37 rounds. The limit is **18.8 s** on 32 cores. Core-seconds: solvers 468, workers 73, gateways 127, coordinators 30.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.34 | 3.20 | 2.11 | 2.72 | 3.01 | 3.13 |
| price | 900 | 0.30 | 1.32 | 5.75 | 8.03 | 9.32 | 10.25 |
| bound | 65 | 0.44 | 3.69 | 0.44 | 0.74 | 4.82 | 4.96 |
| fix | 420 | 0.48 | 2.96 | 4.94 | 9.00 | 14.27 | 14.70 |
| settle | 300 | 0.26 | 0.56 | 1.27 | 2.16 | 3.01 | 3.20 |
| confirm | 163 | 0.34 | 0.87 | 1.05 | 1.69 | 2.22 | 2.37 |
| appraise | 180 | 0.16 | 0.31 | 0.48 | 0.71 | 0.84 | 0.93 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.65 |

- Up to the 90%, an area's time: computing 26%; in a call, waiting for a core or its inputs 32%; waiting for other areas 32%; waiting for the service 10%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 788 MB.
- In the tail: eastholm-5 7.8 s, with 2.6 times the median work; brennick-fells-4 3.3 s, with 1.7 times the median work; velden-basin-4 2.6 s, with 1.8 times the median work.

### Ordinary, update

Committed after **20.1 s** and 29 rounds. The limit is **8.5 s** on 32 cores. Core-seconds: solvers 255, workers 40, gateways 71, coordinators 15.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 2.16 | 3.11 | 1.85 | 2.47 | 2.82 | 2.86 |
| price | 720 | 0.14 | 0.41 | 1.90 | 2.78 | 3.33 | 4.02 |
| bound | 60 | 0.24 | 0.89 | 0.25 | 0.43 | 0.89 | 0.96 |
| fix | 180 | 0.72 | 2.03 | 2.28 | 3.48 | 6.02 | 6.19 |
| settle | 240 | 0.24 | 0.45 | 0.94 | 1.52 | 1.82 | 1.93 |
| confirm | 188 | 0.35 | 0.86 | 1.13 | 1.93 | 2.59 | 2.75 |
| appraise | 180 | 0.13 | 0.27 | 0.41 | 0.59 | 0.68 | 0.75 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.68 |

- Up to the 90%, an area's time: computing 27%; in a call, waiting for a core or its inputs 31%; waiting for other areas 30%; waiting for the service 13%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 737 MB.
- In the tail: eastholm-5 2.7 s, with 2.1 times the median work; corran-coast-5 1.0 s, with 1.1 times the median work; northmarch-4 1.0 s, with 1.7 times the median work.

### Solar, cold

Committed after **122.0 s** and 122 rounds. The limit is **49.3 s** on 32 cores. Core-seconds: solvers 1578, workers 195, gateways 349, coordinators 85.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.12 | 3.25 | 1.76 | 2.42 | 3.04 | 3.12 |
| price | 1500 | 0.35 | 1.26 | 10.30 | 13.71 | 15.76 | 17.41 |
| bound | 131 | 0.49 | 0.84 | 1.03 | 1.43 | 3.92 | 4.68 |
| fix | 4539 | 0.24 | 3.66 | 24.49 | 49.81 | 65.89 | 71.17 |
| settle | 300 | 0.24 | 0.41 | 1.19 | 1.69 | 2.03 | 2.22 |
| confirm | 473 | 0.46 | 2.06 | 3.19 | 9.90 | 20.84 | 21.39 |
| appraise | 180 | 0.19 | 0.38 | 0.61 | 0.86 | 1.15 | 1.30 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.73 |

- Up to the 90%, an area's time: computing 28%; in a call, waiting for a core or its inputs 24%; waiting for other areas 38%; waiting for the service 11%.
- A replica spent 0.7 s in fsync at the coordinator, and 0.3 s at a typical gateway. The nodes sent 2478 MB.
- In the tail: glenmorrow-5 8.1 s, with 1.5 times the median work; glenmorrow 6.2 s, with 1.5 times the median work; brennick-fells-4 6.2 s, with 1.6 times the median work.

### Solar, update

Committed after **122.0 s** and 99 rounds. The limit is **38.2 s** on 32 cores. Core-seconds: solvers 1221, workers 253, gateways 446, coordinators 80.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 3.57 | 4.88 | 3.49 | 4.00 | 4.90 | 4.96 |
| price | 960 | 0.29 | 0.82 | 5.52 | 7.98 | 9.77 | 11.23 |
| bound | 67 | 0.42 | 0.82 | 0.48 | 0.86 | 1.04 | 1.66 |
| fix | 3756 | 0.29 | 3.08 | 27.70 | 47.99 | 71.49 | 75.44 |
| settle | 540 | 0.22 | 0.53 | 2.06 | 3.10 | 3.99 | 4.35 |
| confirm | 1046 | 0.47 | 1.65 | 7.54 | 15.00 | 21.69 | 22.29 |
| appraise | 180 | 0.13 | 0.50 | 0.47 | 0.80 | 1.29 | 1.54 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.51 |

- Up to the 90%, an area's time: computing 21%; in a call, waiting for a core or its inputs 33%; waiting for other areas 37%; waiting for the service 9%.
- A replica spent 1.2 s in fsync at the coordinator, and 1.0 s at a typical gateway. The nodes sent 3065 MB.
- In the tail: glenmorrow 11.9 s, with 1.8 times the median work; glenmorrow-3 6.6 s, with 1.5 times the median work; glenmorrow-5 6.4 s, with 1.8 times the median work.

### Hydro, cold

Committed after **274.0 s** and 36 rounds. The limit is **204.6 s** on 32 cores. Core-seconds: solvers 1055, workers 424, gateways 692, coordinators 129.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.40 | 6.48 | 1.77 | 2.70 | 5.85 | 6.22 |
| price | 900 | 0.35 | 1.54 | 6.28 | 9.45 | 18.38 | 19.58 |
| bound | 62 | 1.02 | 17.89 | 1.02 | 1.47 | 18.99 | 19.37 |
| fix | 300 | 0.99 | 11.03 | 5.16 | 12.98 | 71.33 | 71.85 |
| settle | 300 | 0.43 | 5.57 | 2.15 | 4.17 | 29.98 | 30.54 |
| confirm | 232 | 0.42 | 13.51 | 2.18 | 3.96 | 109.89 | 110.53 |
| appraise | 174 | 0.27 | 3.05 | 0.78 | 1.70 | 9.22 | 13.41 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 2.52 |

- Up to the 90%, an area's time: computing 23%; in a call, waiting for a core or its inputs 20%; waiting for other areas 35%; waiting for the service 22%.
- A replica spent 0.6 s in fsync at the coordinator, and 0.3 s at a typical gateway. The nodes sent 1429 MB.
- In the tail: kestrel-ridge-3 181.4 s, with 21.8 times the median work; ashgrove-3 75.3 s, with 11.5 times the median work; isenvale-5 44.3 s, with 7.2 times the median work.

### Hydro, update

Committed after **436.3 s** and 32 rounds. The limit is **365.5 s** on 32 cores. Core-seconds: solvers 972, workers 633, gateways 1048, coordinators 164.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 3.04 | 20.52 | 2.91 | 3.91 | 20.46 | 20.50 |
| price | 780 | 0.16 | 0.59 | 2.18 | 3.70 | 7.60 | 8.34 |
| bound | 64 | 0.53 | 10.05 | 0.53 | 0.88 | 12.45 | 12.78 |
| fix | 420 | 0.49 | 7.38 | 3.94 | 9.08 | 67.58 | 68.16 |
| confirm | 276 | 0.41 | 62.69 | 2.09 | 3.61 | 314.94 | 315.36 |
| appraise | 170 | 0.14 | 2.45 | 0.43 | 0.76 | 10.32 | 10.44 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.70 |

- Up to the 90%, an area's time: computing 25%; in a call, waiting for a core or its inputs 26%; waiting for other areas 37%; waiting for the service 12%.
- A replica spent 0.4 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 1692 MB.
- In the tail: kestrel-ridge-3 353.2 s, with 66.4 times the median work; velden-basin-5 73.3 s, with 15.6 times the median work; eastholm-3 60.7 s, with 13.0 times the median work.

### Slow, cold

Committed after **427.5 s** and 197 rounds. The limit is **166.1 s** on 32 cores. Core-seconds: solvers 4088, workers 636, gateways 1136, coordinators 249.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 57 | 1.67 | 2.59 | 1.32 | 1.86 | 2.30 | 4.00 |
| price | 855 | 0.29 | 1.26 | 5.27 | 7.63 | 9.12 | 10.75 |
| plan | 6 | 40.00 | 40.00 | 0.00 | 0.00 | 80.01 | 80.30 |
| transit | 55 | 0.28 | 2.84 | 0.40 | 0.79 | 2.05 | 2.05 |
| bound | 59 | 0.53 | 1.43 | 0.57 | 0.80 | 1.69 | 1.90 |
| fix | 16486 | 0.30 | 2.25 | 113.22 | 182.34 | 248.09 | 257.09 |
| settle | 741 | 0.18 | 0.53 | 2.54 | 3.97 | 5.53 | 6.05 |
| confirm | 1094 | 0.29 | 2.80 | 6.20 | 10.79 | 61.59 | 63.26 |
| appraise | 171 | 0.20 | 0.56 | 0.63 | 1.08 | 1.39 | 1.48 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.60 |

- Up to the 90%, an area's time: computing 26%; in a call, waiting for a core or its inputs 31%; waiting for other areas 35%; waiting for the service 7%.
- A replica spent 1.2 s in fsync at the coordinator, and 1.0 s at a typical gateway. The nodes sent 7003 MB.
- In the tail: northmarch 139.8 s, with 0.3 times the median work; isenvale-4 95.9 s, with 0.1 times the median work; dunmere-2 95.9 s, with 0.2 times the median work.

### Slow, update

Committed after **165.1 s** and 76 rounds. The limit is **50.7 s** on 32 cores. Core-seconds: solvers 1229, workers 211, gateways 353, coordinators 72.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 57 | 1.88 | 2.51 | 1.83 | 2.38 | 2.47 | 2.50 |
| price | 513 | 0.14 | 0.40 | 1.42 | 1.99 | 2.44 | 3.02 |
| plan | 3 | 40.00 | 40.00 | 0.00 | 0.00 | 40.00 | 40.10 |
| transit | 24 | 0.27 | 0.65 | 0.00 | 0.00 | 0.16 | 0.16 |
| bound | 61 | 0.26 | 3.51 | 0.26 | 0.38 | 4.70 | 5.35 |
| fix | 6946 | 0.21 | 1.42 | 31.36 | 49.79 | 63.94 | 66.22 |
| settle | 285 | 0.13 | 0.27 | 0.65 | 1.05 | 1.41 | 1.59 |
| confirm | 355 | 0.21 | 40.00 | 1.32 | 2.33 | 44.91 | 45.37 |
| appraise | 171 | 0.10 | 0.17 | 0.28 | 0.41 | 0.47 | 0.52 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.25 |

- Up to the 90%, an area's time: computing 27%; in a call, waiting for a core or its inputs 31%; waiting for other areas 35%; waiting for the service 7%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 2551 MB.
- In the tail: northmarch 87.2 s, with 0.3 times the median work; isenvale-4 45.8 s, with 0.1 times the median work; dunmere-2 45.8 s, with 0.1 times the median work.

### Public grid, cold

Committed after **557.6 s** and 388 rounds. The limit is **347.9 s** on 32 cores. Core-seconds: solvers 1194, workers 237, gateways 442, coordinators 139.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 16 | 0.06 | 0.18 | 0.00 | 0.04 | 0.09 | 0.10 |
| quote | 16 | 0.74 | 3.02 | 0.63 | 2.67 | 3.02 | 3.05 |
| price | 1296 | 0.08 | 3.97 | 8.63 | 85.90 | 276.78 | 278.80 |
| bound | 16 | 0.09 | 4.04 | 0.07 | 2.74 | 4.05 | 4.12 |
| fix | 480 | 0.10 | 5.69 | 5.22 | 36.54 | 123.37 | 124.46 |
| settle | 480 | 0.06 | 1.86 | 1.58 | 12.67 | 39.59 | 40.26 |
| confirm | 32 | 0.36 | 2.47 | 0.98 | 2.98 | 3.18 | 3.25 |
| check | 16 | 0.03 | 0.14 | 0.03 | 0.09 | 0.14 | 0.16 |
| dispatch | 3840 | 0.05 | 0.47 | 12.27 | 80.67 | 95.83 | 102.74 |
| note | 16 | 0.05 | 0.28 | 0.05 | 0.17 | 0.28 | 0.28 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.41 |

- Up to the 90%, an area's time: computing 23%; in a call, waiting for a core or its inputs 3%; waiting for other areas 70%; waiting for the service 5%.
- A replica spent 1.7 s in fsync at the coordinator, and 1.2 s at a typical gateway. The nodes sent 2873 MB.
- In the tail: area-1 219.0 s, with 10.5 times the median work; area-3 88.5 s, with 7.8 times the median work; area-12 9.0 s, with 1.2 times the median work.

## After the changes, at 406ff2d6

Single runs on a second machine of that kind. The public grids are from 5b8f1cbf, and shared that machine: 24 cores, and eight for the congested grid. Nothing was tuned on these seeds or dates.
Seconds are for the cold run and then the update. The middle column is from a81ddad6, just after closing by walls had been added.

| Study | At 8354c184 | At a81ddad6 | Now | Limit now | Target | Gap before and now, cold |
|---|---|---|---|---|---|---|
| Ordinary, 140000 | 40, 20 | | **38, 15** | 18, 7 | 20, 12 | 0.053, 0.059% |
| Solar, 140002 | 122, 122 | 89, 42 | **72**, 26 | 34, 12 | 50 | 0.16, **0.22%** |
| Solar, 140007 | | | **90**, 40 | 33, 14 | 50 | **0.14%** |
| Scarce, 140001 | | | **85**, 54 | 38, 24 | 50 | **0.14%** |
| Hydro, 140003 | 274, 436 | 85, 55 | **65, 59** | 41, 39 | 60, 30 | 0.053, 0.051% |
| Three slow areas, 140004 | 428, 165 | 80, 62 | 77, 63 | 40, 40 | 150 | 0.090, 0.106% |
| `case13659_pegase` with N-1 | 558 without N-1 | 194 in July | **124, 84** | 78, 68 | 90 | 0.075% |
| `case20758_epigrids` | | 124 in July, with a gap of 0.30% | **136** | 63 | 90 | Not read |
| `case3022_goc` | | | 324, with a first agreement at 67 | 249 | First agreement in 90 | Not read |

The last two rows were fetched before their updates had ended, so only the areas' own validators had judged them. No second checker judged any row.

- **Most runs are now within 1.3 to 2.8 times their limit.** So the next gains must lower the limit: fewer calls at sixty areas, and several cores for the largest area of a hydro system or a public grid.
- **Closing by walls is erratic.** On the ordinary day it took 1,565 calls and 15 s, where the pump took 163 and 2.4 s. That used up all that pricing, fixing and the workers had gained.
- **Solar 140002 got dearer.** It cost 1,780.6 million at first, 1,780.1 at a81ddad6 and 1,781.6 now, which is 0.09% over the best of them. The cause has not been traced.
- **Prices with loop flows are still over a third** of the wait on `case13659_pegase`.
- **Gateways are now most of the service's cost.** Workers use about half of what they did.
- **A run that only real processes could fail.** The first run of `case3022_goc` stopped at its first descent. A gateway counted each float of the full matrices as four values, took the order for an attack,
  and dropped its stream. Rehearsals have no such codec. 5b8f1cbf mends it.
- The run beside slow areas predates 5e9cd5a0, by which a relief calls the slow solver again. That adds 40 s where it happens.

### Ordinary now, cold

Committed after **38.4 s** and 78 rounds. The limit is **18.2 s** on 32 cores. Core-seconds: solvers 509, workers 43, gateways 113, coordinators 26.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 1.64 | 2.23 | 1.49 | 1.92 | 2.07 | 2.16 |
| price | 900 | 0.18 | 0.78 | 3.67 | 4.72 | 5.35 | 6.14 |
| bound | 66 | 0.33 | 2.91 | 0.33 | 0.46 | 3.91 | 4.03 |
| fix | 240 | 0.74 | 2.06 | 2.92 | 5.07 | 8.83 | 9.03 |
| settle | 120 | 0.25 | 0.51 | 0.49 | 0.78 | 1.09 | 1.16 |
| confirm | 1565 | 0.21 | 0.84 | 5.28 | 8.60 | 11.96 | 14.68 |
| appraise | 180 | 0.12 | 0.26 | 0.38 | 0.53 | 0.63 | 0.70 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.44 |

- Up to the 90%, an area's time: computing 30%; in a call, waiting for a core or its inputs 25%; waiting for other areas 28%; waiting for the service 17%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 2945 MB.
- In the tail: eastholm-5 5.9 s, with 2.3 times the median work; brennick-fells-4 3.3 s, with 1.6 times the median work; northmarch-3 2.3 s, with 1.5 times the median work.

### Ordinary now, update

Committed after **14.9 s** and 32 rounds. The limit is **7.4 s** on 32 cores. Core-seconds: solvers 237, workers 15, gateways 48, coordinators 11.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 1.51 | 1.97 | 1.32 | 1.68 | 1.78 | 1.81 |
| price | 720 | 0.09 | 0.27 | 1.25 | 1.74 | 2.19 | 2.71 |
| bound | 60 | 0.18 | 0.70 | 0.18 | 0.26 | 0.71 | 0.75 |
| fix | 180 | 0.47 | 1.18 | 1.59 | 2.56 | 3.67 | 3.79 |
| settle | 120 | 0.18 | 0.35 | 0.36 | 0.54 | 0.75 | 0.80 |
| confirm | 454 | 0.23 | 0.78 | 1.90 | 2.71 | 3.57 | 4.05 |
| appraise | 178 | 0.09 | 0.17 | 0.28 | 0.37 | 0.47 | 0.53 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.44 |

- Up to the 90%, an area's time: computing 33%; in a call, waiting for a core or its inputs 25%; waiting for other areas 27%; waiting for the service 15%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 1093 MB.
- In the tail: eastholm-5 1.2 s, with 1.6 times the median work; northmarch-4 0.7 s, with 1.6 times the median work; eastholm-2 0.5 s, with 1.2 times the median work.

### Solar 140002 now, cold

Committed after **72.4 s** and 74 rounds. The limit is **33.5 s** on 32 cores. Core-seconds: solvers 1054, workers 57, gateways 180, coordinators 50.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 1.68 | 2.31 | 1.48 | 1.86 | 2.12 | 2.19 |
| price | 1500 | 0.22 | 0.71 | 6.24 | 7.99 | 9.43 | 10.74 |
| bound | 129 | 0.31 | 0.57 | 0.63 | 0.92 | 1.55 | 1.74 |
| fix | 692 | 0.25 | 2.90 | 4.86 | 9.63 | 15.40 | 16.33 |
| settle | 120 | 0.23 | 0.38 | 0.45 | 0.62 | 0.83 | 0.91 |
| confirm | 1454 | 0.32 | 4.25 | 14.15 | 22.61 | 34.36 | 39.23 |
| appraise | 180 | 0.15 | 0.27 | 0.47 | 0.61 | 0.78 | 0.84 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.39 |

- Up to the 90%, an area's time: computing 32%; in a call, waiting for a core or its inputs 22%; waiting for other areas 30%; waiting for the service 15%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 2610 MB.
- In the tail: brennick-fells-4 10.0 s, with 1.9 times the median work; glenmorrow-5 5.9 s, with 1.8 times the median work; corran-coast-2 2.8 s, with 1.2 times the median work.

### Solar 140002 now, update

Committed after **25.6 s** and 38 rounds. The limit is **11.9 s** on 32 cores. Core-seconds: solvers 380, workers 23, gateways 76, coordinators 17.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 1.62 | 2.62 | 1.41 | 1.80 | 2.41 | 2.44 |
| price | 960 | 0.13 | 0.33 | 2.38 | 3.20 | 3.83 | 4.55 |
| bound | 60 | 0.19 | 0.33 | 0.19 | 0.29 | 0.34 | 0.42 |
| fix | 240 | 0.42 | 1.95 | 1.95 | 3.78 | 6.61 | 6.84 |
| settle | 120 | 0.18 | 0.31 | 0.37 | 0.51 | 0.75 | 0.82 |
| confirm | 620 | 0.32 | 1.33 | 4.04 | 6.09 | 8.23 | 9.34 |
| appraise | 180 | 0.11 | 0.24 | 0.34 | 0.46 | 0.69 | 0.75 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.45 |

- Up to the 90%, an area's time: computing 32%; in a call, waiting for a core or its inputs 24%; waiting for other areas 29%; waiting for the service 15%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 1279 MB.
- In the tail: glenmorrow 2.1 s, with 1.5 times the median work; glenmorrow-5 1.9 s, with 1.6 times the median work; brennick-fells-4 1.8 s, with 1.7 times the median work.

### Solar 140007 now, cold

Committed after **90.1 s** and 69 rounds. The limit is **32.5 s** on 32 cores. Core-seconds: solvers 1040, workers 80, gateways 288, coordinators 78.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.00 | 3.29 | 1.69 | 2.26 | 3.00 | 3.08 |
| price | 1560 | 0.34 | 1.01 | 9.78 | 13.39 | 16.64 | 18.66 |
| bound | 127 | 0.65 | 1.32 | 1.44 | 2.04 | 3.00 | 3.27 |
| fix | 572 | 0.47 | 4.56 | 7.36 | 14.17 | 23.40 | 24.32 |
| settle | 120 | 0.41 | 0.68 | 0.83 | 1.20 | 1.37 | 1.49 |
| confirm | 1178 | 0.52 | 2.74 | 14.25 | 21.86 | 28.03 | 37.23 |
| appraise | 180 | 0.27 | 0.44 | 0.82 | 1.15 | 1.30 | 1.39 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.66 |

- Up to the 90%, an area's time: computing 24%; in a call, waiting for a core or its inputs 29%; waiting for other areas 29%; waiting for the service 19%.
- A replica spent 0.6 s in fsync at the coordinator, and 0.4 s at a typical gateway. The nodes sent 2340 MB.
- In the tail: isenvale-3 5.4 s, with 1.6 times the median work; velden-basin-2 4.9 s, with 1.8 times the median work; glenmorrow-4 3.6 s, with 1.7 times the median work.

### Solar 140007 now, update

Committed after **39.7 s** and 42 rounds. The limit is **14.0 s** on 32 cores. Core-seconds: solvers 445, workers 36, gateways 130, coordinators 27.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 2.33 | 3.68 | 2.14 | 2.93 | 3.50 | 3.56 |
| price | 900 | 0.24 | 0.77 | 4.36 | 6.24 | 7.55 | 8.43 |
| bound | 61 | 0.25 | 0.51 | 0.25 | 0.40 | 0.58 | 0.76 |
| fix | 392 | 0.36 | 2.58 | 3.26 | 6.01 | 14.49 | 15.03 |
| settle | 120 | 0.26 | 0.44 | 0.54 | 0.71 | 0.94 | 1.02 |
| confirm | 621 | 0.45 | 1.42 | 5.05 | 6.99 | 8.06 | 9.53 |
| appraise | 180 | 0.16 | 0.26 | 0.47 | 0.66 | 0.73 | 0.81 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.58 |

- Up to the 90%, an area's time: computing 25%; in a call, waiting for a core or its inputs 32%; waiting for other areas 29%; waiting for the service 14%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 1392 MB.
- In the tail: isenvale-3 3.2 s, with 1.7 times the median work; velden-basin-2 3.0 s, with 2.0 times the median work; dunmere-3 2.5 s, with 1.4 times the median work.

### Scarce now, cold

Committed after **85.4 s** and 84 rounds. The limit is **38.0 s** on 32 cores. Core-seconds: solvers 1216, workers 66, gateways 236, coordinators 59.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 1.64 | 2.42 | 1.42 | 1.88 | 2.21 | 2.28 |
| price | 2700 | 0.37 | 1.18 | 20.84 | 28.12 | 35.53 | 38.43 |
| certify | 60 | 1.47 | 2.88 | 1.47 | 2.12 | 2.89 | 2.94 |
| bound | 306 | 0.77 | 1.55 | 3.74 | 5.81 | 11.02 | 11.35 |
| fix | 932 | 0.33 | 2.57 | 7.55 | 12.75 | 20.38 | 21.48 |
| settle | 120 | 0.26 | 0.42 | 0.52 | 0.70 | 0.86 | 0.93 |
| confirm | 485 | 0.34 | 1.29 | 3.30 | 4.28 | 5.53 | 6.36 |
| appraise | 180 | 0.19 | 0.40 | 0.60 | 0.83 | 1.05 | 1.13 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.46 |

- Up to the 90%, an area's time: computing 31%; in a call, waiting for a core or its inputs 31%; waiting for other areas 29%; waiting for the service 9%.
- A replica spent 0.6 s in fsync at the coordinator, and 0.3 s at a typical gateway. The nodes sent 1832 MB.
- In the tail: brennick-fells-2 9.5 s, with 1.6 times the median work; glenmorrow-4 4.6 s, with 1.6 times the median work; isenvale-3 4.3 s, with 1.8 times the median work.

### Scarce now, update

Committed after **54.4 s** and 53 rounds. The limit is **23.8 s** on 32 cores. Core-seconds: solvers 762, workers 43, gateways 152, coordinators 31.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 3.50 | 4.79 | 3.20 | 3.95 | 4.53 | 4.54 |
| confirm | 546 | 0.37 | 8.70 | 8.39 | 12.90 | 15.69 | 16.65 |
| price | 1080 | 0.21 | 0.50 | 3.94 | 5.57 | 6.49 | 7.34 |
| certify | 60 | 0.82 | 1.65 | 0.82 | 1.22 | 1.65 | 1.70 |
| bound | 64 | 0.51 | 2.98 | 0.50 | 0.73 | 4.47 | 4.59 |
| fix | 812 | 0.22 | 3.39 | 5.43 | 9.45 | 16.63 | 17.43 |
| settle | 120 | 0.24 | 0.39 | 0.49 | 0.67 | 0.80 | 0.86 |
| appraise | 180 | 0.13 | 0.26 | 0.42 | 0.57 | 0.71 | 0.77 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.51 |

- Up to the 90%, an area's time: computing 31%; in a call, waiting for a core or its inputs 29%; waiting for other areas 30%; waiting for the service 9%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 1613 MB.
- In the tail: brennick-fells-2 8.8 s, with 2.1 times the median work; isenvale-2 5.0 s, with 1.9 times the median work; ashgrove-3 4.0 s, with 1.9 times the median work.

### Hydro now, cold

Committed after **65.2 s** and 36 rounds. The limit is **40.9 s** on 32 cores. Core-seconds: solvers 643, workers 47, gateways 181, coordinators 48.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 1.71 | 2.32 | 1.35 | 1.77 | 1.96 | 2.25 |
| price | 900 | 0.25 | 0.85 | 4.50 | 5.86 | 6.79 | 7.81 |
| bound | 63 | 0.94 | 2.38 | 0.95 | 1.38 | 3.74 | 3.95 |
| fix | 480 | 0.60 | 5.43 | 6.44 | 12.98 | 27.76 | 28.42 |
| settle | 120 | 0.41 | 1.26 | 0.83 | 1.95 | 3.66 | 3.79 |
| confirm | 271 | 0.54 | 3.53 | 2.98 | 5.48 | 10.46 | 11.04 |
| appraise | 178 | 0.27 | 2.46 | 0.89 | 2.21 | 6.79 | 6.92 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.98 |

- Up to the 90%, an area's time: computing 26%; in a call, waiting for a core or its inputs 25%; waiting for other areas 37%; waiting for the service 11%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 1052 MB.
- In the tail: kestrel-ridge-3 22.4 s, with 4.9 times the median work; isenvale-5 13.8 s, with 4.0 times the median work; eastholm-3 10.2 s, with 3.4 times the median work.

### Hydro now, update

Committed after **59.0 s** and 37 rounds. The limit is **39.3 s** on 32 cores. Core-seconds: solvers 478, workers 40, gateways 153, coordinators 34.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 2.38 | 3.24 | 2.22 | 2.69 | 3.07 | 3.11 |
| price | 780 | 0.17 | 0.36 | 2.30 | 3.13 | 3.79 | 4.54 |
| bound | 63 | 0.58 | 1.18 | 0.59 | 0.95 | 1.75 | 1.98 |
| fix | 540 | 0.36 | 3.85 | 4.12 | 8.86 | 30.69 | 31.31 |
| settle | 120 | 0.26 | 1.25 | 0.50 | 1.22 | 2.84 | 2.94 |
| confirm | 343 | 0.40 | 2.39 | 2.58 | 5.00 | 9.79 | 10.50 |
| appraise | 178 | 0.19 | 1.61 | 0.57 | 1.15 | 3.80 | 3.91 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.71 |

- Up to the 90%, an area's time: computing 26%; in a call, waiting for a core or its inputs 25%; waiting for other areas 37%; waiting for the service 12%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 1142 MB.
- In the tail: kestrel-ridge-3 24.9 s, with 6.8 times the median work; eastholm-3 14.7 s, with 4.8 times the median work; isenvale-5 7.8 s, with 3.6 times the median work.

### Slow now, cold

Committed after **76.5 s** and 56 rounds. The limit is **13.4 s** on 32 cores. Core-seconds: solvers 427, workers 49, gateways 176, coordinators 39.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 57 | 1.68 | 2.37 | 1.48 | 2.07 | 2.22 | 3.85 |
| price | 741 | 0.24 | 0.90 | 3.62 | 4.86 | 5.93 | 6.88 |
| plan | 3 | 40.00 | 40.00 | 0.00 | 0.00 | 40.00 | 40.13 |
| bound | 61 | 0.42 | 1.12 | 0.41 | 0.60 | 2.23 | 2.34 |
| fix | 240 | 0.84 | 2.64 | 3.37 | 6.17 | 8.66 | 8.94 |
| settle | 120 | 0.37 | 0.73 | 0.72 | 1.16 | 1.46 | 1.54 |
| confirm | 596 | 0.18 | 1.10 | 2.16 | 4.59 | 8.09 | 11.36 |
| appraise | 171 | 0.15 | 0.30 | 0.44 | 0.63 | 0.90 | 0.98 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.47 |

- Up to the 90%, an area's time: computing 18%; in a call, waiting for a core or its inputs 28%; waiting for other areas 28%; waiting for the service 26%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 1367 MB.
- In the tail: dunmere-2 40.9 s, with 1.2 times the median work; northmarch 40.8 s, with 1.0 times the median work; isenvale-4 40.0 s, with 0.4 times the median work.

### Slow now, update

Committed after **63.4 s** and 29 rounds. The limit is **7.9 s** on 32 cores. Core-seconds: solvers 251, workers 37, gateways 138, coordinators 25.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 57 | 1.83 | 2.52 | 1.59 | 1.90 | 2.33 | 2.36 |
| price | 513 | 0.12 | 0.36 | 1.23 | 1.67 | 1.94 | 8.17 |
| plan | 3 | 40.00 | 40.00 | 0.00 | 0.00 | 40.00 | 40.06 |
| bound | 57 | 0.24 | 0.84 | 0.23 | 0.35 | 0.85 | 0.91 |
| fix | 240 | 0.47 | 1.52 | 2.03 | 3.30 | 5.47 | 5.67 |
| settle | 120 | 0.21 | 0.40 | 0.43 | 0.66 | 0.85 | 0.91 |
| confirm | 362 | 0.31 | 0.97 | 2.14 | 2.94 | 3.61 | 4.05 |
| appraise | 171 | 0.12 | 0.23 | 0.37 | 0.53 | 0.68 | 0.74 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.50 |

- Up to the 90%, an area's time: computing 11%; in a call, waiting for a core or its inputs 30%; waiting for other areas 19%; waiting for the service 40%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 1013 MB.
- In the tail: dunmere-2 40.3 s, with 1.2 times the median work; northmarch 40.1 s, with 0.8 times the median work; isenvale-4 40.0 s, with 0.5 times the median work.

### case13659_pegase now, cold

Committed after **123.6 s** and 168 rounds. The limit is **78.0 s** on 24 cores. Core-seconds: solvers 327, workers 29, gateways 166, coordinators 54.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 16 | 0.14 | 0.39 | 0.08 | 0.38 | 0.40 | 0.51 |
| quote | 16 | 1.20 | 7.75 | 1.18 | 6.48 | 7.77 | 7.85 |
| price | 512 | 0.09 | 0.51 | 3.10 | 7.84 | 10.77 | 12.47 |
| bound | 19 | 0.10 | 2.76 | 0.10 | 0.27 | 3.11 | 3.27 |
| fix | 256 | 0.10 | 5.07 | 3.03 | 13.32 | 22.92 | 23.77 |
| settle | 480 | 0.08 | 1.04 | 2.36 | 10.71 | 20.58 | 22.03 |
| confirm | 33 | 0.33 | 3.51 | 0.58 | 4.73 | 6.27 | 6.42 |
| check | 32 | 0.15 | 0.85 | 0.25 | 1.36 | 1.58 | 1.73 |
| dispatch | 1280 | 0.06 | 1.08 | 5.47 | 23.24 | 40.23 | 44.80 |
| note | 16 | 0.12 | 0.28 | 0.12 | 0.27 | 0.31 | 0.31 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.44 |

- Up to the 90%, an area's time: computing 22%; in a call, waiting for a core or its inputs 8%; waiting for other areas 57%; waiting for the service 12%.
- A replica spent 1.1 s in fsync at the coordinator, and 1.4 s at a typical gateway. The nodes sent 1746 MB.
- In the tail: area-5 22.6 s, with 8.7 times the median work; area-1 10.3 s, with 5.2 times the median work; area-3 5.2 s, with 6.2 times the median work.

### case13659_pegase now, update

Committed after **83.7 s** and 150 rounds. The limit is **67.5 s** on 24 cores. Core-seconds: solvers 263, workers 20, gateways 98, coordinators 33.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 16 | 0.16 | 0.41 | 0.05 | 0.29 | 0.39 | 0.46 |
| keep | 16 | 1.06 | 5.70 | 0.97 | 5.20 | 5.75 | 5.81 |
| confirm | 53 | 0.40 | 5.58 | 1.99 | 8.71 | 11.64 | 11.86 |
| price | 352 | 0.09 | 0.23 | 1.88 | 3.74 | 4.71 | 5.59 |
| bound | 16 | 0.10 | 0.37 | 0.10 | 0.22 | 0.37 | 0.44 |
| fix | 320 | 0.08 | 3.67 | 2.10 | 11.02 | 21.92 | 22.74 |
| settle | 464 | 0.03 | 0.86 | 1.56 | 7.18 | 11.24 | 11.88 |
| check | 16 | 0.16 | 0.71 | 0.17 | 0.46 | 0.74 | 0.79 |
| dispatch | 1120 | 0.03 | 0.63 | 2.08 | 11.88 | 21.62 | 23.56 |
| note | 16 | 0.04 | 0.22 | 0.04 | 0.14 | 0.22 | 0.22 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.30 |

- Up to the 90%, an area's time: computing 27%; in a call, waiting for a core or its inputs 5%; waiting for other areas 58%; waiting for the service 9%.
- A replica spent 0.4 s in fsync at the coordinator, and 0.7 s at a typical gateway. The nodes sent 1408 MB.
- In the tail: area-5 24.2 s, with 8.5 times the median work; area-3 2.4 s, with 5.6 times the median work; area-1 1.7 s, with 3.7 times the median work.

### case20758_epigrids now, cold

Committed after **135.9 s** and 357 rounds. The limit is **62.7 s** on 24 cores. Core-seconds: solvers 478, workers 57, gateways 272, coordinators 204.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 24 | 0.11 | 0.17 | 0.00 | 0.00 | 0.00 | 0.05 |
| quote | 24 | 0.53 | 1.14 | 0.52 | 0.89 | 1.15 | 1.97 |
| price | 1104 | 0.07 | 0.38 | 3.47 | 5.96 | 7.96 | 12.86 |
| bound | 27 | 0.08 | 0.50 | 0.08 | 0.29 | 0.98 | 1.23 |
| fix | 528 | 0.07 | 3.34 | 3.14 | 13.81 | 22.73 | 25.68 |
| settle | 720 | 0.04 | 3.16 | 1.12 | 4.57 | 40.90 | 43.43 |
| confirm | 123 | 0.10 | 0.81 | 0.47 | 1.43 | 5.58 | 6.75 |
| check | 24 | 0.05 | 0.09 | 0.05 | 0.07 | 0.10 | 0.14 |
| dispatch | 5760 | 0.03 | 0.11 | 8.61 | 16.83 | 22.08 | 43.16 |
| note | 24 | 0.08 | 0.15 | 0.08 | 0.13 | 0.16 | 0.16 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.50 |

- Up to the 90%, an area's time: computing 22%; in a call, waiting for a core or its inputs 5%; waiting for other areas 29%; waiting for the service 44%.
- A replica spent 0.3 s in fsync at the coordinator, and 1.4 s at a typical gateway. The nodes sent 7125 MB.
- In the tail: area-10 39.0 s, with 3.8 times the median work; area-8 9.4 s, with 2.2 times the median work; area-17 6.1 s, with 1.9 times the median work.

### case3022_goc now, cold

Committed after **323.8 s** and 1398 rounds. The limit is **248.7 s** on 8 cores. Core-seconds: solvers 497, workers 23, gateways 107, coordinators 75.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 3 | 0.08 | 0.09 | 0.05 | 0.05 | 0.05 | 0.06 |
| quote | 3 | 3.44 | 3.48 | 3.44 | 3.44 | 3.48 | 3.50 |
| price | 171 | 0.08 | 0.71 | 7.22 | 7.22 | 9.26 | 10.61 |
| bound | 7 | 1.53 | 1.79 | 3.16 | 3.16 | 3.60 | 3.90 |
| fix | 3478 | 0.04 | 1.47 | 141.94 | 141.94 | 221.76 | 253.03 |
| confirm | 30 | 0.63 | 4.52 | 10.14 | 10.14 | 15.85 | 16.13 |
| check | 12 | 0.06 | 0.14 | 0.27 | 0.27 | 0.36 | 0.49 |
| dispatch | 489 | 0.03 | 1.05 | 23.40 | 23.40 | 34.06 | 35.92 |
| note | 3 | 0.04 | 0.04 | 0.04 | 0.04 | 0.04 | 0.04 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.13 |

- Up to the 90%, an area's time: computing 59%; in a call, waiting for a core or its inputs 2%; waiting for other areas 23%; waiting for the service 16%.
- A replica spent 2.5 s in fsync at the coordinator, and 4.1 s at a typical gateway. The nodes sent 3855 MB.
- In the tail: area-14 73.8 s, with 1.2 times the median work; area-18 22.6 s, with 1.0 times the median work; area-9 2.4 s, with 0.2 times the median work.

## The brief's size, at 0953fde8

`python -m bench targets hours --seed 141100 --count 2`, on 32 idle cores, in turn with 01ec76e4 and three times each. A second checker accepted every schedule, and the gaps are smaller now.

| Seconds | 01ec76e4 | 0953fde8 |
|---|---|---|
| Ordinary, cold | 3.01, 2.62, 2.47 | 2.98, 2.69, 2.41 |
| Its update | 2.00, 1.85, 1.60 | **2.45, 1.95, 1.91** |
| Scarce, cold | 4.53, 4.59, 4.19 | 4.26, 3.81, 4.01 |
| Its update | 3.34, 3.23, 2.93 | 3.33, 2.70, 2.75 |

## After the second round of changes

Single runs on seeds that nobody had tuned on, so they are not the earlier rows' studies. The first four are at 37555db6 and the others at bb95e802. Only the validator judged them.
This machine was slower: its host took 11% of the busy time, and an ordinary pricing call lasted about 40% longer. Seconds are for the cold run and then the update.

| Study | Seconds | Limit | Target | Cold gap | Why the last were last |
|---|---|---|---|---|---|
| Ordinary, 150100 | **26, 20** | 12, 7 | 20, 12 | 0.043% | No tail to speak of: the cores are full, and the service has a quarter of them |
| Solar, 150102 | **192**, 34 | 87, 16 | 50 | **0.85%** | Closing took 131 s, in long calls that buy off a surplus at noon |
| Scarce, 150101 | **80**, 43 | 32, 19 | 50 | **0.21%** | 35 rounds of pricing, and repeated bounds |
| Hydro, 150103 | **65, 46** | 32, 26 | 60, 30 | 0.082% | More work: one area has 3.7 times the median |
| Three slow areas, 150109 | **329**, 54 | 49, 40 | 150 | **0.165%** | Confirming called one slow solver six times in turn |
| `case13659_pegase` with N-1, 150104 | **123**, 31 | 93, 27 | 90 | 0.057% | One area has 6.8 times the median work, and confirming took 44 s |
| `case20758_epigrids`, 150105 | 72, **47** | 42, 23 | 90, half of it | **0.24%** | The joint dispatch takes a third. It was fetched before the validator had ended. |

- **The worst runs are all lost in confirming,** whose length varies tenfold between days. That, and not the typical call, is what stands in the way of the slowest 1%.
- **An ordinary day is within 2.2 times its limit.** Three attempts on its solvers' flat profile lost, and 70% of the service's cost goes by the second and not by the call.
- The solar and scarce rows predate pricing along ridges, and the last changes to closing.

### Ordinary 150100, cold

Committed after **26.2 s** and 31 rounds. The limit is **11.8 s** on 32 cores. Core-seconds: solvers 378, workers 18, gateways 84, coordinators 23.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.00 | 2.96 | 1.79 | 2.26 | 2.74 | 2.82 |
| price | 900 | 0.25 | 1.03 | 4.46 | 6.14 | 6.90 | 7.84 |
| bound | 60 | 0.40 | 0.87 | 0.39 | 0.57 | 0.88 | 0.95 |
| fix | 180 | 1.17 | 3.36 | 3.22 | 4.41 | 6.71 | 6.91 |
| settle | 120 | 0.40 | 0.71 | 0.80 | 1.19 | 1.67 | 1.77 |
| confirm | 277 | 0.33 | 1.20 | 1.64 | 2.89 | 3.86 | 4.24 |
| appraise | 179 | 0.16 | 0.44 | 0.51 | 0.80 | 1.08 | 1.16 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.55 |

- Up to the 90%, an area's time: computing 30%; in a call, waiting for a core or its inputs 32%; waiting for other areas 27%; waiting for the service 12%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 627 MB.
- In the tail: dunmere-5 1.5 s, with 1.4 times the median work; dunmere-2 1.5 s, with 1.7 times the median work; brennick-fells 1.3 s, with 1.3 times the median work.

### Ordinary 150100, update

Committed after **20.1 s** and 28 rounds. The limit is **7.4 s** on 32 cores. Core-seconds: solvers 236, workers 16, gateways 79, coordinators 17.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 2.11 | 2.92 | 1.70 | 2.10 | 2.51 | 2.55 |
| price | 660 | 0.14 | 0.39 | 1.75 | 2.51 | 3.13 | 3.82 |
| bound | 60 | 0.27 | 0.49 | 0.27 | 0.40 | 0.51 | 0.56 |
| fix | 120 | 0.88 | 1.66 | 1.80 | 2.51 | 4.55 | 4.67 |
| settle | 120 | 0.36 | 0.65 | 0.72 | 1.04 | 1.33 | 1.47 |
| confirm | 325 | 0.29 | 1.25 | 1.83 | 3.39 | 4.33 | 4.79 |
| appraise | 180 | 0.19 | 0.46 | 0.59 | 0.97 | 1.25 | 1.36 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.93 |

- Up to the 90%, an area's time: computing 24%; in a call, waiting for a core or its inputs 31%; waiting for other areas 28%; waiting for the service 16%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.3 s at a typical gateway. The nodes sent 679 MB.
- In the tail: dunmere-5 1.7 s, with 1.7 times the median work; dunmere-2 1.0 s, with 1.5 times the median work; isenvale-2 0.6 s, with 1.4 times the median work.

### Solar 150102, cold

Committed after **191.6 s** and 97 rounds. The limit is **87.3 s** on 32 cores. Core-seconds: solvers 2339, workers 97, gateways 474, coordinators 122.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.26 | 3.50 | 2.00 | 2.59 | 3.30 | 3.39 |
| price | 2460 | 0.29 | 1.02 | 14.55 | 20.49 | 27.23 | 30.18 |
| bound | 251 | 0.51 | 0.98 | 2.05 | 3.14 | 3.89 | 4.20 |
| fix | 452 | 0.47 | 3.79 | 5.60 | 9.85 | 18.28 | 19.42 |
| settle | 120 | 0.29 | 0.66 | 0.58 | 0.86 | 1.31 | 1.42 |
| confirm | 1245 | 1.00 | 11.87 | 21.63 | 69.41 | 127.06 | 131.29 |
| appraise | 180 | 0.18 | 0.40 | 0.57 | 0.80 | 1.05 | 1.13 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.53 |

- Up to the 90%, an area's time: computing 31%; in a call, waiting for a core or its inputs 16%; waiting for other areas 45%; waiting for the service 8%.
- A replica spent 0.7 s in fsync at the coordinator, and 0.3 s at a typical gateway. The nodes sent 2161 MB.
- In the tail: farrow-plains-3 19.5 s, with 1.6 times the median work; glenmorrow 13.7 s, with 2.3 times the median work; isenvale-3 10.6 s, with 2.3 times the median work.

### Solar 150102, update

Committed after **33.9 s** and 46 rounds. The limit is **16.3 s** on 32 cores. Core-seconds: solvers 522, workers 25, gateways 110, coordinators 26.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 2.21 | 4.30 | 2.05 | 3.11 | 4.17 | 4.23 |
| price | 1020 | 0.19 | 0.71 | 4.17 | 5.79 | 7.38 | 8.49 |
| bound | 60 | 0.20 | 0.39 | 0.20 | 0.30 | 0.39 | 0.48 |
| fix | 240 | 0.56 | 1.86 | 2.64 | 3.50 | 4.10 | 4.53 |
| settle | 120 | 0.21 | 0.35 | 0.42 | 0.61 | 0.71 | 0.78 |
| confirm | 1018 | 0.26 | 1.38 | 6.19 | 9.26 | 12.16 | 14.22 |
| appraise | 180 | 0.11 | 0.18 | 0.32 | 0.44 | 0.54 | 0.60 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.54 |

- Up to the 90%, an area's time: computing 31%; in a call, waiting for a core or its inputs 26%; waiting for other areas 27%; waiting for the service 16%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 1142 MB.
- In the tail: dunmere-4 2.8 s, with 1.8 times the median work; kestrel-ridge-2 1.2 s, with 1.6 times the median work; isenvale-3 1.2 s, with 1.4 times the median work.

### Scarce 150101, cold

Committed after **80.4 s** and 62 rounds. The limit is **32.2 s** on 32 cores. Core-seconds: solvers 1030, workers 37, gateways 178, coordinators 52.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 1.52 | 2.40 | 1.36 | 1.97 | 2.25 | 2.34 |
| price | 2100 | 0.38 | 1.52 | 15.11 | 23.84 | 33.65 | 36.17 |
| certify | 60 | 1.14 | 2.46 | 1.12 | 1.69 | 2.46 | 2.52 |
| bound | 186 | 0.54 | 2.09 | 1.61 | 2.37 | 8.31 | 12.83 |
| fix | 452 | 0.51 | 4.17 | 5.80 | 9.79 | 16.71 | 17.61 |
| settle | 120 | 0.25 | 0.60 | 0.50 | 0.75 | 1.21 | 1.29 |
| confirm | 379 | 0.24 | 1.03 | 1.91 | 2.80 | 3.65 | 3.96 |
| appraise | 180 | 0.15 | 0.31 | 0.47 | 0.71 | 1.22 | 3.30 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.42 |

- Up to the 90%, an area's time: computing 30%; in a call, waiting for a core or its inputs 22%; waiting for other areas 28%; waiting for the service 20%.
- A replica spent 0.5 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 1118 MB.
- In the tail: farrow-plains 5.6 s, with 1.7 times the median work; velden-basin-5 5.0 s, with 1.9 times the median work; northmarch-2 4.0 s, with 1.8 times the median work.

### Scarce 150101, update

Committed after **43.2 s** and 46 rounds. The limit is **18.6 s** on 32 cores. Core-seconds: solvers 596, workers 21, gateways 99, coordinators 26.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 3.99 | 6.79 | 3.76 | 5.22 | 6.57 | 6.64 |
| price | 1380 | 0.22 | 0.99 | 5.72 | 9.15 | 13.46 | 15.02 |
| bound | 68 | 0.32 | 2.70 | 0.32 | 0.65 | 4.11 | 4.26 |
| fix | 452 | 0.41 | 2.61 | 4.27 | 7.26 | 12.10 | 12.95 |
| settle | 120 | 0.15 | 0.31 | 0.30 | 0.46 | 0.66 | 0.73 |
| confirm | 315 | 0.17 | 0.67 | 1.16 | 1.73 | 2.20 | 2.43 |
| appraise | 180 | 0.10 | 0.24 | 0.30 | 0.45 | 0.62 | 0.69 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.46 |

- Up to the 90%, an area's time: computing 33%; in a call, waiting for a core or its inputs 23%; waiting for other areas 31%; waiting for the service 12%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 810 MB.
- In the tail: velden-basin-2 5.1 s, with 1.4 times the median work; velden-basin-5 2.9 s, with 1.9 times the median work; farrow-plains 2.8 s, with 1.9 times the median work.

### Hydro 150103, cold

Committed after **64.6 s** and 38 rounds. The limit is **32.1 s** on 32 cores. Core-seconds: solvers 609, workers 43, gateways 228, coordinators 59.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 60 | 2.33 | 3.28 | 1.60 | 2.18 | 2.52 | 3.14 |
| price | 840 | 0.30 | 1.03 | 4.89 | 6.79 | 8.51 | 9.78 |
| bound | 66 | 0.87 | 2.38 | 0.84 | 1.34 | 6.40 | 7.05 |
| fix | 360 | 0.52 | 4.86 | 5.32 | 10.01 | 19.45 | 20.09 |
| settle | 120 | 0.47 | 2.01 | 0.96 | 1.85 | 4.11 | 4.29 |
| confirm | 307 | 0.47 | 3.09 | 2.37 | 5.28 | 13.20 | 14.17 |
| appraise | 175 | 0.26 | 1.66 | 0.82 | 1.49 | 4.36 | 4.55 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 1.57 |

- Up to the 90%, an area's time: computing 25%; in a call, waiting for a core or its inputs 24%; waiting for other areas 33%; waiting for the service 17%.
- A replica spent 0.5 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 940 MB.
- In the tail: dunmere 12.9 s, with 3.7 times the median work; ashgrove-5 8.4 s, with 2.9 times the median work; velden-basin-5 8.3 s, with 2.5 times the median work.

### Hydro 150103, update

Committed after **46.2 s** and 32 rounds. The limit is **26.1 s** on 32 cores. Core-seconds: solvers 427, workers 32, gateways 164, coordinators 37.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 60 | 2.82 | 4.82 | 2.81 | 3.50 | 4.81 | 4.87 |
| price | 600 | 0.21 | 0.51 | 2.22 | 3.27 | 4.29 | 5.09 |
| bound | 66 | 0.65 | 2.96 | 0.64 | 1.24 | 4.72 | 4.90 |
| fix | 240 | 0.49 | 2.99 | 3.28 | 5.10 | 7.90 | 8.34 |
| settle | 120 | 0.36 | 1.29 | 0.73 | 1.52 | 2.66 | 2.79 |
| confirm | 405 | 0.35 | 2.07 | 2.64 | 5.22 | 15.04 | 15.95 |
| appraise | 176 | 0.14 | 1.56 | 0.48 | 0.88 | 3.15 | 3.32 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.92 |

- Up to the 90%, an area's time: computing 26%; in a call, waiting for a core or its inputs 27%; waiting for other areas 33%; waiting for the service 15%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 976 MB.
- In the tail: dunmere 11.0 s, with 4.8 times the median work; ashgrove-5 8.4 s, with 3.9 times the median work; glenmorrow-3 5.4 s, with 3.2 times the median work.

### Slow 150109, cold

Committed after **329.3 s** and 99 rounds. The limit is **48.6 s** on 32 cores. Core-seconds: solvers 718, workers 105, gateways 573, coordinators 113.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 57 | 1.53 | 2.17 | 1.35 | 1.74 | 1.99 | 3.42 |
| price | 798 | 0.20 | 0.78 | 3.23 | 4.36 | 5.43 | 6.74 |
| plan | 3 | 40.00 | 40.00 | 0.00 | 0.00 | 40.00 | 40.24 |
| bound | 61 | 0.37 | 1.01 | 0.35 | 0.47 | 1.70 | 1.90 |
| fix | 1380 | 0.22 | 2.46 | 8.42 | 14.41 | 33.38 | 35.10 |
| settle | 180 | 0.21 | 0.59 | 0.71 | 0.99 | 1.64 | 1.79 |
| confirm | 718 | 0.29 | 7.41 | 2.85 | 6.87 | 236.12 | 238.82 |
| appraise | 171 | 0.12 | 0.25 | 0.35 | 0.50 | 0.71 | 0.80 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.53 |

- Up to the 90%, an area's time: computing 9%; in a call, waiting for a core or its inputs 37%; waiting for other areas 32%; waiting for the service 22%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.2 s at a typical gateway. The nodes sent 2130 MB.
- In the tail: isenvale-4 245.3 s, with 1.6 times the median work; northmarch 80.6 s, with 1.0 times the median work; dunmere-2 80.0 s, with 0.6 times the median work.

### Slow 150109, update

Committed after **53.5 s** and 28 rounds. The limit is **5.8 s** on 32 cores. Core-seconds: solvers 180, workers 17, gateways 89, coordinators 17.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| keep | 57 | 1.33 | 1.96 | 1.22 | 1.53 | 1.85 | 1.89 |
| price | 456 | 0.10 | 0.23 | 0.83 | 1.15 | 1.38 | 2.14 |
| plan | 3 | 40.00 | 40.00 | 0.00 | 0.00 | 40.00 | 40.09 |
| bound | 60 | 0.19 | 1.64 | 0.18 | 0.26 | 2.01 | 2.08 |
| fix | 180 | 0.55 | 1.69 | 1.63 | 2.14 | 3.71 | 3.81 |
| settle | 60 | 0.13 | 0.22 | 0.13 | 0.18 | 0.23 | 0.26 |
| confirm | 269 | 0.20 | 0.39 | 0.84 | 1.32 | 2.13 | 2.34 |
| appraise | 170 | 0.08 | 0.14 | 0.23 | 0.32 | 0.38 | 0.44 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.48 |

- Up to the 90%, an area's time: computing 10%; in a call, waiting for a core or its inputs 45%; waiting for other areas 24%; waiting for the service 21%.
- A replica spent 0.0 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 692 MB.
- In the tail: northmarch 40.2 s, with 0.8 times the median work; isenvale-4 40.1 s, with 0.8 times the median work; dunmere-2 40.0 s, with 0.6 times the median work.

### case13659_pegase 150104, cold

Committed after **123.3 s** and 199 rounds. The limit is **92.8 s** on 32 cores. Core-seconds: solvers 410, workers 25, gateways 134, coordinators 49.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 16 | 0.06 | 0.24 | 0.00 | 0.08 | 0.14 | 0.17 |
| quote | 16 | 0.56 | 9.80 | 0.56 | 6.88 | 9.82 | 9.87 |
| price | 608 | 0.04 | 0.53 | 1.56 | 6.82 | 11.01 | 12.22 |
| bound | 16 | 0.04 | 0.34 | 0.03 | 0.14 | 0.34 | 0.38 |
| fix | 480 | 0.05 | 2.14 | 2.19 | 10.06 | 22.87 | 23.93 |
| settle | 384 | 0.05 | 0.26 | 1.07 | 3.49 | 6.60 | 7.25 |
| confirm | 166 | 0.42 | 6.57 | 3.80 | 23.69 | 43.18 | 43.80 |
| certify | 16 | 0.58 | 3.20 | 0.57 | 2.60 | 3.20 | 3.25 |
| check | 16 | 0.08 | 0.57 | 0.08 | 0.47 | 0.57 | 0.61 |
| dispatch | 1440 | 0.04 | 0.31 | 3.47 | 12.63 | 18.88 | 21.37 |
| note | 16 | 0.03 | 0.19 | 0.03 | 0.12 | 0.19 | 0.19 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.28 |

- Up to the 90%, an area's time: computing 31%; in a call, waiting for a core or its inputs 0%; waiting for other areas 60%; waiting for the service 9%.
- A replica spent 0.3 s in fsync at the coordinator, and 0.5 s at a typical gateway. The nodes sent 1335 MB.
- In the tail: area-3 26.6 s, with 6.8 times the median work; area-14 10.6 s, with 2.0 times the median work; area-1 9.0 s, with 4.1 times the median work.

### case13659_pegase 150104, update

Committed after **30.6 s** and 165 rounds. The limit is **26.7 s** on 32 cores. Core-seconds: solvers 160, workers 9, gateways 37, coordinators 13.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 16 | 0.07 | 0.24 | 0.00 | 0.14 | 0.16 | 0.21 |
| keep | 16 | 0.73 | 2.98 | 0.70 | 2.73 | 3.01 | 3.04 |
| confirm | 32 | 0.64 | 4.41 | 1.84 | 4.43 | 5.61 | 5.65 |
| price | 304 | 0.03 | 0.12 | 0.54 | 1.67 | 2.12 | 2.53 |
| bound | 16 | 0.04 | 0.43 | 0.04 | 0.10 | 0.43 | 0.45 |
| fix | 144 | 0.04 | 1.28 | 0.57 | 2.40 | 2.91 | 3.11 |
| settle | 640 | 0.02 | 0.09 | 0.86 | 2.68 | 3.05 | 3.68 |
| check | 16 | 0.05 | 0.51 | 0.05 | 0.25 | 0.52 | 0.54 |
| dispatch | 1440 | 0.02 | 0.14 | 1.87 | 7.00 | 9.30 | 11.00 |
| note | 16 | 0.04 | 0.15 | 0.04 | 0.12 | 0.16 | 0.16 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.21 |

- Up to the 90%, an area's time: computing 37%; in a call, waiting for a core or its inputs 0%; waiting for other areas 50%; waiting for the service 13%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.1 s at a typical gateway. The nodes sent 823 MB.
- In the tail: area-1 2.5 s, with 4.4 times the median work; area-3 2.1 s, with 4.0 times the median work; area-5 0.8 s, with 3.9 times the median work.

### case20758_epigrids 150105, cold

Committed after **72.0 s** and 285 rounds. The limit is **41.7 s** on 32 cores. Core-seconds: solvers 381, workers 30, gateways 171, coordinators 153.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| quote | 24 | 0.34 | 0.99 | 0.10 | 0.39 | 0.78 | 1.51 |
| price | 912 | 0.04 | 0.28 | 1.81 | 3.18 | 4.16 | 7.69 |
| bound | 24 | 0.06 | 0.21 | 0.06 | 0.12 | 0.21 | 0.27 |
| fix | 864 | 0.03 | 0.52 | 1.85 | 5.13 | 7.41 | 12.50 |
| settle | 1368 | 0.05 | 0.14 | 2.86 | 5.86 | 10.03 | 14.18 |
| confirm | 122 | 0.35 | 3.04 | 1.99 | 7.03 | 9.28 | 9.99 |
| check | 96 | 0.05 | 0.11 | 0.22 | 0.32 | 0.40 | 1.28 |
| dispatch | 3360 | 0.03 | 0.09 | 4.89 | 9.81 | 12.80 | 23.51 |
| note | 24 | 0.03 | 0.07 | 0.03 | 0.06 | 0.07 | 0.07 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.94 |

- Up to the 90%, an area's time: computing 26%; in a call, waiting for a core or its inputs 2%; waiting for other areas 27%; waiting for the service 46%.
- A replica spent 0.2 s in fsync at the coordinator, and 0.7 s at a typical gateway. The nodes sent 5277 MB.
- In the tail: area-8 9.3 s, with 3.1 times the median work; area-17 3.1 s, with 2.3 times the median work; area-20 1.6 s, with 2.3 times the median work.

### case20758_epigrids 150105, update

Committed after **47.1 s** and 273 rounds. The limit is **23.4 s** on 32 cores. Core-seconds: solvers 250, workers 24, gateways 114, coordinators 100.

| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |
|---|---|---|---|---|---|---|---|
| survey | 24 | 0.08 | 0.14 | 0.05 | 0.10 | 0.14 | 0.26 |
| keep | 24 | 0.46 | 0.97 | 0.44 | 0.66 | 0.97 | 1.03 |
| price | 576 | 0.03 | 0.10 | 0.87 | 1.45 | 1.83 | 3.61 |
| bound | 24 | 0.06 | 0.22 | 0.06 | 0.15 | 0.22 | 0.27 |
| fix | 864 | 0.02 | 0.31 | 1.54 | 3.71 | 5.23 | 9.22 |
| settle | 1128 | 0.04 | 0.12 | 1.64 | 3.34 | 8.40 | 10.89 |
| confirm | 24 | 0.20 | 0.49 | 0.20 | 0.35 | 0.50 | 0.55 |
| check | 24 | 0.04 | 0.06 | 0.04 | 0.05 | 0.07 | 0.14 |
| dispatch | 3840 | 0.03 | 0.07 | 4.56 | 8.53 | 11.05 | 20.51 |
| note | 24 | 0.03 | 0.08 | 0.03 | 0.04 | 0.08 | 0.08 |
| publish | 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.58 |

- Up to the 90%, an area's time: computing 27%; in a call, waiting for a core or its inputs 2%; waiting for other areas 21%; waiting for the service 50%.
- A replica spent 0.1 s in fsync at the coordinator, and 0.6 s at a typical gateway. The nodes sent 3972 MB.
- In the tail: area-8 5.1 s, with 2.5 times the median work; area-7 4.0 s, with 1.3 times the median work; area-17 2.1 s, with 2.1 times the median work.

## The figures for 0634bfae

Single runs on seeds that nobody had tuned on, but for 150109. The machine had 32 AMD EPYC cores without AVX-512, and its host took 0.45% of the time in the ordinary day and at most 0.11% in the others.
All studies were generated beforehand, and the validator and a second checker accepted every schedule afterwards, so neither disturbed a run. Pairs are the cold run and then the update.
The last two rows shared the machine: the congested grid had eight cores while others judged [the day](a-whole-day.md), and the slow area then had those other 24.

| Study | Seconds | Limit | Tail | Target | Gap, % | Solvers and service, cold, core-s | Where the cold run's time went |
|---|---|---|---|---|---|---|---|
| Ordinary, 191000 | **28, 16** | 14, 8.3 | 10, 4.2 | 20, 12 | 0.075, 0.058 | 385, 123 | Fixing took 10 s. One area has 2.3 times the median work. |
| Scarce, 191001 | **81**, 29 | 38, 13 | 19, 8.9 | 50 | **0.135, 0.172** | 1,215, 362 | Fixing took 35 s in 1,564 calls, and pricing 33 s. |
| Solar, 191002 | **60**, 31 | 28, 13 | 14, 6.4 | 50 | **0.231**, 0.074 | 901, 252 | Pricing took 24 s, fixing 17 and confirming 13. |
| Hydro, 191003 | 36, 29 | 23, 16 | 15, 15 | 60, 30 | 0.059, 0.057 | 468, 143 | One area has 3.4 times the median work. |
| Three slow areas, 191004 | 68, 73 | 40, 40 | 50, 52 | 150 | **0.289, 0.113** | 373, 186 | One call to each slow solver |
| Three slow areas, 150109 | 111, 57 | 40, 40 | 88, 44 | 150 | 0.086, 0.086 | 485, 319 | Two calls to each. It took 329 s before. |
| `case13659_pegase` with N-1, 191005 | **155**, 33 | 141, 28 | 56, 7.5 | 90 | **0.144, 0.162** | 616, 248 | Settling took 67 s. One area has 7 times the median work. |
| `case20758_epigrids`, 191006 | 66, **52** | 40, 31 | 15, 10 | 90, half of it | **0.315, 0.167** | 393, 294 | The joint dispatch took 23 s. |
| Twelve areas, 191010 | 2.2, 2.4 | 1.3, 1.4 | 0.5, 0.9 | 2.5 | 0.056, 0.052 | 10, 6 | Fixing took 0.9 s. |
| `case3022_goc`, 191007 | 261, 235 | 226, 191 | 69, 52 | First agreement in 90, not read | **13.6, 10.3** | 498, 144 | Fixing took 137 s, over 1,697 rounds in all. |
| One slow area in twelve, 191008 | 48, 43 | 40, 40 | 41, 41 | 110 | **0.297, 0.133** | 11, 26 | One call to the slow solver |

- **Confirming no longer makes the worst runs.** It took at most 14 s of a cold run at sixty areas, where one had taken 131 s. With one seed a row, that says little about the slowest 1%.
- **Two rows are no better than before.** The grid with N-1 took 155 s where another date took 123, and is within a tenth of its limit, which is one area's work. The scarce day took 81 s where another took 80.
- **Gaps now miss more often than times.** Seven of the eleven cold runs are not proven within 0.1%. Whether they are in fact dearer is not known.
- No second seed was run.
