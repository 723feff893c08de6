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
