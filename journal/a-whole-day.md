# A whole day at sixty areas

**The question.** Does the service get through 96 slots at full size with default settings, and is every version right? Earlier days had [hung](final-proof.md#the-continental-day)
after 81 runs, or run out of memory after 57 and 37. None had been judged.

```sh
python -m bench absence --areas 60 --ties 150 --periods 192 --period-minutes 15 --fleet pglib --networks all --buses 100 --seed 190008 --checker CHECKER
```

The machine was a virtual one with 32 AMD EPYC cores and 63 GiB, whose host took under 0.1% of the time. It ran all 243 nodes, and two judges at the lowest priority.

## The day that ended

It ran at 06e02e95 with the change of 92163abb, which is a little before the commit of [the performance page](../docs/performance.md). Nothing was tuned on its seed.

| | |
|---|---|
| Versions | 97: a cold run and 96 slots. 83 went on without one to three areas. |
| Events | 448 forecasts, 2,240 measured units, 18 absences, 36 killed leaders, 24,741 reads and 98 what-ifs |
| Valid | All 97, by the validator and by a second checker that shares no code with it. No past changed, no absent area's plan moved, and no read was stale. |
| Wait | **Median 11.9 s, worst 51.7 s.** The cold run took 48 s with its tails. 24 updates took over 30 s. |
| Proven gap | Median 0.054% of the open periods' cost, worst 0.092%. With absent areas it compares only schedules that keep their flows. No central solve was run. |
| **Misses** | **One of 98 runs:** the roll was refused after 7 s. None was late, and none over the allowance. |
| Returns | An area had caught up after 2.2 s at most. |
| What-ifs | 93 were evaluated, and their schedules were not judged. Five were refused, since they opened an earlier period than a newly absent area had confirmed. |

**The refused roll.** Three areas were absent, and each had a vote with a tail. But no agreement existed at the frozen flows of one of their ties, in 23 periods of the new day.
The reason fits H1021, in which a neighbour cannot meet a tail, but it was not traced further. The bench then brought the areas back, and the roll committed in 49 s. It exits with 1, and rightly.

**What this day does not show.** Its forecasts move demand by up to 0.3%, and its measurements are within half a ramp, so many updates keep their flows. The runs follow each other without waiting for the clock.
From version 59 to 81, two more processes at the lowest priority were generating other studies.

## The days that did not

| Seed | Commit | What happened |
|---|---|---|
| 44003 | 33868b8a | Stopped by hand after 24 versions, unjudged. It showed [H1780](bugs/h1780-a-worker-keeps-its-failed-requests.md), and the cause of [KH5](bugs/kh5-a-vote-without-a-tail.md). |
| 190003 | 2b2ab7ca | Run 36 had no schedule, and took **900 s** to be refused: [H1781](bugs/h1781-a-small-shortfall-in-a-large-area.md). The roll committed with three areas absent. **The machine then ran out of memory.** |

In the second, the kernel killed a replica of the coordinator, and the bench then killed its leader. One run waited 172 s, until the first was started by hand. The kernel then killed the judges too,
and the day was given up after 59 versions. The first 44 had been judged, and were valid. The median wait was 7.7 s.

## What takes the memory

| Private memory, GB | Seed 190003, at its end | Seed 190008, most after the roll |
|---|---|---|
| Solvers and their templates, with any second checker | 39.6 | 32.5 |
| 180 replicas of gateways | 13.0 | 14.1 |
| 60 workers | 5.2 | 5.1 |
| Three replicas of the coordinator | 1.3 | 1.4 |

- **A worker leaked** up to 1.1 GB in each absence. That was H1780.
- **A solver kept four what-ifs' models,** which take 50 MB each at this size and not the 10 that its comment said. Each was for a version that had been superseded, so none could be used again.
  It now lets those go. In a replay of one area, four kept models made a solver 410 MB where one made it 250.
- **Gateways level off** at about 70 MB a replica after twenty versions. Their logs in memory are bounded.
- **Wrong guess:** that old runs' models lay in reference cycles. A full collection after each run freed under 5 MB.

## The judge

The old one ran after the day, with a process on every core, and each decoded all areas' plans for three versions. Now each area's answers go to disk as soon as it can serve them,
and a judge decodes one area at a time. It takes under 0.9 GB, and the second checker more while it runs. A version takes one to two minutes, so two judges got through 57 before the cluster stopped, and fourteen did the rest.

Measurements are new in this day. Neither checker of a long plan knows them, so a measured unit's ramps are widened by its largest error for those two.
The judge checks the true limits itself, from the measured output. Tests plant six faults in a handmade day.
