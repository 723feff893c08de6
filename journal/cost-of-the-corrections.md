# What the corrections cost the main job

Each [bug's file](README.md#bugs-of-commit-5489f1a) gives the cost of its own fix. This page has their sum on an ordinary day.

```sh
python bench/main_job.py --seed 1 --intraday wind-forecast --from-period 12 --json
```

The two commits ran in turn, four times each after one run to warm up, on a machine with 32 cores that did nothing else.
Each figure is the median and the range.

| | 5489f1a | 5ca1027, with the first fix of nearly every bug |
|---|---|---|
| The day-ahead run, s | 3.2 (2.9 to 3.4) | 3.0 (2.9 to 3.2) |
| The intraday run, s | 1.8 (1.6 to 1.9) | 1.8 (1.7 to 1.8) |
| Processor time of the whole benchmark, s | 169 (157 to 176) | 165 (161 to 172) |

No difference shows. Both commits took 21 and 14 rounds, and found schedules of the same cost. This is one study. It says nothing of
small areas, which [are dearer without offers](bug-s2-offers-need-consent.md), or of integer-only areas, which [take longer](bug-w17-engines-stop-too-soon.md).

The same was done again after the later fixes, on another machine of that size.

| | 5489f1a | 4204ead8 |
|---|---|---|
| The day-ahead run, s | 3.3 (2.8 to 3.5) | 3.3 (3.2 to 3.4) |
| The intraday run, s | 1.9 (1.5 to 2.1) | 1.9 (1.7 to 2.0) |
| Processor time of the whole benchmark, s | 169 (144 to 179) | 185 (173 to 189) |

The runs take as long as before, with the same rounds and costs. The processor time, which includes starting the cluster, is 9% higher, though the ranges overlap.

[The sharpening of prices](bug-w41-prices-near-a-step.md) came later, and has a cost that shows. These are three runs of each commit.

| | 5489f1a | 3506470f |
|---|---|---|
| The day-ahead run, s | 3.5 (3.4 to 3.8), in 21 rounds | 4.8 (4.7 to 5.5), in 49 rounds |
| The intraday run, s | 2.0 (1.9 to 2.1), in 14 rounds | 3.2 (3.1 to 3.4), in 44 rounds |

The whole benchmark used 18% more processor time.
