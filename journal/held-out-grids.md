# Five grids that were held out

**The question.** Does the method work on public grids that nobody had tuned on? These five were kept out of all tuning, and were run at 0634bfae.

```sh
tieline import-matpower CASE study --areas AREAS --date DATE --seed SEED --reactances --share-equivalent
python -m bench timeline europe --study study --intraday new-forecast --deadline 360s --checker CHECKER
```

The scenario is that of `bench/forecast.py`, and each date is the one that `bench/public_grids.py` gives the seed. The runs used those modules' own functions, with these cases added to their list.
They ran side by side on parts of one machine with 32 AMD EPYC cores, so **their times are not those of a whole machine.** Pairs are the cold run and then the update.

| Case | Areas | Seed and date | Cores | Seconds | Limit | Proven gap, % | The last area in the cold run |
|---|---|---|---|---|---|---|---|
| `case4661_sdet` | 12 | 190020, 2015-07-01 | 4 | 245, 161 | 140, 113 | **0.26, 0.26** | 7.4 times the median work |
| `case6515_rte` | 12 | 190021, 2015-08-01 | 4 | 105, 80 | 54, 34 | **0.29, 0.16** | 2.0 times |
| `case19402_goc` | 16 | 190022, 2015-09-01 | 17 | 197, 75 | 136, 43 | **0.81**, 0.08 | 3.3 times |
| `case24464_goc` | 24 | 190023, 2015-10-01 | 8 | 76, **not finished** | 29 | 0.02 | 1.6 times |
| `case30000_goc` | 24 | 190024, 2015-11-02 | 15 | 124, 108 | 53, 47 | **0.37, 0.20** | 2.6 times |

The validator and a second checker accepted all nine schedules. None was solved centrally, so it is not known how much of a gap is real.
Four cold runs took over the target of 90 s. For `case4661_sdet` and `case19402_goc` even the limit is over it, so more cores would not have met it.

**What failed.** All five were first started at once, beside four checkers, and the machine's 63 GiB ran out after 150 s. That was a mistake in the plan of the runs.

- The kernel killed nodes of `case19402_goc`, and two replicas of the coordinator of `case30000_goc`. Neither first run gave a result. The table has their second runs, on more cores.
- The update of `case24464_goc` was stopped by hand to free its memory, and was not repeated.
- The cold run of `case4661_sdet` and the update of `case6515_rte` went on through that shortage, and may have been slowed by it.
