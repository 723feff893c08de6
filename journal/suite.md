# One suite for every kind of day

## The problem

The method had been tuned on ordinary days only. Earlier trials found it refused or far too dear on scarce and solar
days, with open borders and with rival stations, but each trial used studies made by hand. Before the method could
be changed, one command had to show what a change gains and loses on every kind of day, cheaply enough to repeat for each heuristic.

## Choices

**Hard days are feasible by construction**, like [ordinary ones](generator.md): whatever a simple schedule supplies becomes the demand.
On a scarce day that schedule starts and ramps every unit in time for the peak, so the spare capacity is the figure that was drawn.
On a solar day its units pause for longer instead of running through noon. We did not build the alternative, drawing a day and proving it
by a central solve, because that takes minutes for each full-size study.

**A rehearsed call counts as at least 0.25 s.** The order of answers then does not depend on the machine, as long as calls are quicker than that.
Of 94 quick runs that were made twice on a busy machine, 90 had the same rounds and exactly the same cost. Three of the others differed by at most 0.011%,
and one was given up both times. The price is that waits with nobody slow are too long: one quick study took 6 s in rehearsal and 1 s on a cluster, in 25 rounds each.

**The reference is a table, and not a solve at each use.** The quick suite (102 runs) takes about 1,400 s of processor time, which was 169 s on ten cores.
Its central solves, at 30 s each, took another 235 s. They matter: against its own results alone the method had 10 misses on the tuning seeds, and with the central solves it had 20.

**An intraday run is compared with a cold solve of the same remaining periods**, made on the spot, because its cost depends on its past. That
is the same method, so it shows what a warm start loses, and not what both miss.

## What went wrong

- **Negative prices made percentages meaningless.** With a third of the areas subsidised, one study's total cost was 98,000 where its siblings' were near 10 million.
  A subsidy in proportion to each unit's own cost was worse, because the library has a few absurdly dear units. It is now a tenth of the area's median price, in the smaller areas.
- **The central solve is a poor reference for open borders.** Its own decomposition suffers from a limit of 1e9 MW as the method does. Rehearsing
  with the ties narrowed gave schedules 1 to 13% cheaper than its best. The proven bounds of these studies are still useless, and so are those of rival stations.
- **An update at a solar noon may have no schedule.** At full size, five of seven intraday runs from noon were refused after a drift of 0.1% in the load.
  A cold solve of one of them found nothing either, and four more ran out of time. We do not know whether a schedule existed, so updates now leave those hours alone.
  The tables have the runs made after that change, in which all seven committed.

## The method at eb95a54

Reporting seeds, in rehearsal. Each pair is the median and the worst. Every result passed the validator and, except those with a PyPSA area, an independent checker.
No `gap_bound` was refuted. A shortage is rightly refused. A run is given up after 60 s of processor time, or 600 s at full size.

Quick size, four studies of each kind:

| Kind | Runs | Misses | Wait, s | Rounds | Slow calls | Over best, % | Over bound, % | Moved, MWh |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ordinary | 4 | 0 | 13, 18 | 50, 67 |  | 0.006, 0.012 | 0.059, 0.293 |  |
| scarce | 4 | 0 | 18, 59 | 68, 178 |  | 0.001, 0.007 | 0.087, 0.911 |  |
| shortage | 4 | 0 | 6, 9 | 22, 37 |  |  |  |  |
| solar | 4 | 0 | 17, 23 | 61, 83 |  | 0.016, 0.016 | 0.189, 0.935 |  |
| negative-prices | 4 | 0 | 14, 21 | 50, 73 |  | 0.006, 0.017 | 0.159, 0.451 |  |
| price-steps | 4 | 0 | 21, 67 | 82, 182 |  | 0.000, 0.011 | 0.371, 2.357 |  |
| open-borders | 4 | 4 dear | 8, 16 | 31, 64 |  | 4.715, 47.729 | 38.154, 212.915 |  |
| small-areas | 4 | 1 dear | 20, 30 | 72, 97 |  | 0.017, 0.949 | 0.464, 1.429 |  |
| large-units | 4 | 0 | 18, 20 | 58, 65 |  | 0.003, 0.007 | 0.115, 0.456 |  |
| rival-stations | 4 | 3 dear, 1 given up | 44, 56 | 128, 158 |  | 2.049, 4.288 | 8.172, 8.906 |  |
| small-scarce | 4 | 0 | 27, 58 | 108, 219 |  | 0.038, 0.221 | 0.143, 0.608 |  |
| small-solar | 4 | 1 dear | 27, 63 | 99, 189 |  | 0.198, 1.207 | 0.586, 1.633 |  |
| catalogue | 4 | 0 | 13, 33 | 51, 103 |  | 0.002, 0.050 | 0.178, 0.790 |  |
| own-solver | 4 | 1 dear | 15, 16 | 42, 50 |  | 0.230, 0.543 | 0.230, 0.543 |  |
| updates | 4 | 0 | 13, 18 | 50, 67 |  | 0.006, 0.012 | 0.059, 0.293 |  |
| updates: 1 MW | 4 | 0 | 10, 15 | 38, 52 |  | 0.008, 0.024 | 0.074, 0.375 | 1622, 4729 |
| updates: intraday | 12 | 0 | 10, 15 | 38, 48 |  | 0.003, 0.062 | 0.088, 0.405 | 973, 1894 |
| short-deadline | 4 | 1 dear | 25, 34 | 12, 17 |  | 0.049, 0.106 | 0.096, 0.395 |  |
| slow-area | 4 | 0 | 393, 530 | 89, 135 | 8, 10 | 0.017, 0.056 | 0.070, 0.345 |  |
| slow-area: intraday | 4 | 1 dear | 320, 352 | 66, 82 | 6, 7 | 0.008, 0.182 | 0.065, 0.565 | 2053, 3266 |
| slow-scarce | 4 | 2 refused | 753, 900 | 132, 149 | 16, 21 | 0.028, 0.047 | 0.034, 0.053 |  |
| slow-scarce: intraday | 2 | 0 | 339, 436 | 66, 97 | 7, 9 | 0.007, 0.015 | 0.012, 0.019 | 2257, 2905 |
| slow-solar | 4 | 2 dear | 649, 692 | 170, 182 | 13, 14 | 0.163, 0.312 | 0.378, 1.157 |  |
| slow-solar: intraday | 4 | 1 dear | 293, 396 | 62, 85 | 5, 7 | 0.026, 0.156 | 0.307, 1.117 | 3490, 4273 |
| all | 102 | 15 dear, 1 given up, 2 refused | 18, 900 | 56, 219 | 8, 21 | 0.011, 47.729 | 0.167, 212.915 | 1613, 4729 |

At full size there are two studies of each kind, and six of the scarce and solar kinds. Open borders and rival stations have a reference made with hand-made choices,
and six studies had a central search of 240 s. For the others, the best known schedule is mostly the method's own, so **only the excess over the bound is a safe figure, and the misses are too few if anything**.

| Kind | Runs | Misses | Wait, s | Rounds | Slow calls | Over best, % | Over bound, % | Moved, MWh |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ordinary | 2 | 0 | 8, 8 | 30, 30 |  | 0.000, 0.000 | 0.005, 0.006 |  |
| scarce | 6 | 0 | 11, 72 | 41, 196 |  | 0.000, 0.003 | 0.010, 1.108 |  |
| shortage | 2 | 0 | 5, 5 | 17, 17 |  |  |  |  |
| solar | 6 | 0 | 14, 188 | 50, 184 |  | 0.001, 0.064 | 0.039, 0.145 |  |
| negative-prices | 2 | 0 | 9, 9 | 32, 35 |  | 0.000, 0.000 | 0.010, 0.011 |  |
| price-steps | 2 | 0 | 19, 20 | 76, 76 |  | 0.000, 0.000 | 0.033, 0.040 |  |
| open-borders | 2 | 1 dear | 20, 30 | 52, 70 |  | 22.327, 44.567 | 126.549, 126.771 |  |
| large-units | 2 | 0 | 16, 16 | 57, 59 |  | 0.002, 0.003 | 0.128, 0.188 |  |
| rival-stations | 2 | 2 given up | 338, 423 | 72, 79 |  |  |  |  |
| updates | 2 | 0 | 8, 8 | 30, 30 |  | 0.000, 0.000 | 0.005, 0.006 |  |
| updates: 1 MW | 2 | 0 | 5, 6 | 19, 21 |  | 0.002, 0.005 | 0.006, 0.008 | 6443, 7114 |
| updates: intraday | 6 | 0 | 5, 6 | 18, 21 |  | 0.002, 0.009 | 0.006, 0.014 | 12794, 19203 |
| short-deadline | 2 | 0 | 25, 26 | 12, 13 |  | 0.006, 0.007 | 0.011, 0.013 |  |
| slow-area | 2 | 0 | 337, 382 | 66, 79 | 7, 8 | 0.002, 0.004 | 0.007, 0.007 |  |
| slow-area: intraday | 2 | 0 | 294, 344 | 53, 69 | 6, 7 | 0.000, 0.001 | 0.004, 0.004 | 36954, 51004 |
| slow-scarce | 6 | 1 late, 2 refused | 839, 900 | 153, 197 | 18, 20 | 0.026, 0.071 | 0.032, 0.078 |  |
| slow-scarce: intraday | 4 | 0 | 434, 526 | 86, 104 | 9, 11 | 0.004, 0.014 | 0.010, 0.020 | 39604, 58042 |
| slow-solar | 6 | 1 refused | 592, 900 | 126, 163 | 12, 20 | 0.005, 0.082 | 0.031, 0.130 |  |
| slow-solar: intraday | 5 | 0 | 290, 336 | 54, 64 | 5, 6 | 0.000, 0.012 | 0.028, 0.116 | 40269, 73957 |
| all | 63 | 1 dear, 2 given up, 1 late, 3 refused | 26, 900 | 54, 197 | 8, 20 | 0.001, 44.567 | 0.014, 126.771 | 22904, 73957 |

## Merging the drivers

The drivers of `bench/` had 4,073 lines, guides included. We had hoped that merging them would save 1,500, but they repeated less than we thought.

| Change | Lines |
|---|---|
| The failover benchmark in Python, on the shared helpers, instead of Go. One pass gave pauses of 0.8 to 2.2 s, as before. | -281 |
| One traffic generator for what-ifs, floods, pages and separate machines | -200 |
| The sweep of small studies became a kind of the suite | -88 |
| The rivals' scripts are run from the commit that measured them, since no test ran them and their figures do not depend on our method | -502 |
| The maker of PyPSA studies moved to `tests/catalogue`, beside the other makers of studies | -206 |
| The suite itself | +650 |
