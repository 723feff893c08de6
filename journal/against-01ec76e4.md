# Against 01ec76e4

The two commits ran in turn, three times each, on 32 AMD EPYC cores that did nothing else. Each run had a new cluster with three replicas in each group.
Both read the same files, from seeds that nobody had used. An independent checker accepted every schedule, and none shed load.
The first three studies were timed before the last commit, since one comparison takes up to an hour.

| Study and seed | Commit | Cold before, s | Cold after, s | Update before, s | Update after, s | Cold gap before and after, % | Cold cost, % |
|---|---|---|---|---|---|---|---|
| Hydro, 192003 | 33868b8a | 194, 202, 187 | 37, 37, 36 | | | 0.11, 0.12 | +0.01 |
| Scarce, 192001 | 33868b8a | 95, 95, 93 | 47, 46, 44 | | | 0.10, 0.09 | +0.008 |
| Three slow areas, 192009 | 1f9f07aa | 280, 275, 280 | 74, 68, 66 | | | 0.26, 0.22 | −0.13 |
| 12 areas, 192020 | 0634bfae | 3.2, 2.2, 2.4 | 2.6, 2.2, 2.2 | 2.1, 1.7, 1.8 | 1.8, 1.8, 1.7 | 0.04, 0.05 | +0.011 |
| 12 areas, 192023 | 0634bfae | 2.2, 2.0, 1.9 | 2.0, 2.0, 2.0 | 2.4, 2.1, 2.1 | 2.0, 1.9, 2.1 | 0.07, 0.05 | −0.013 |
| Ordinary, 192010 | 0634bfae | 40, 40, 32 | 16, 16, 17 | 17, 28, 15 | 11, 11, 12 | 0.05, 0.06 | +0.007 |
| Ordinary, 192013 | 0634bfae | 28, 34, 26 | 15, 16, 18 | 19, 22, 18 | 10, 11, 11 | 0.04, 0.06 | +0.007 |
| Solar, 192002 | 0634bfae | 164, 173, 156 | **163, 177, 185** | 98, 107, 98 | 33, 38, 30 | 0.55, **0.91** | **+0.34, +0.18, +0.34** |

The deadline of a cold run was 480 s for the first three studies, and 300 s for the others.
The second turn of 01ec76e4 against 0634bfae waited 633 processor-seconds for its host, against 8 to 64 in the other five. That may be why one update took 28 s.

**The solar day is a regression in cost, and no gain in time.** It is listed as W1691, and was not traced. Its gaps were 0.91, 0.75 and 0.91%.
The solar days that were used in tuning had suggested a gain, and so did seed 191002, which took 60 s. Seed 150102 had already taken 192 s.

**Not compared:** the public grids, whose studies have a consent that 01ec76e4 cannot read, engines and twins, and a second study of each hard row.
