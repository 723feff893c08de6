# Checkpoints that fit, and the other sizes

## The problem

A checkpoint was the method's whole state in one write of at most 16 MiB. At 60 areas, 150 ties and 192 periods it passed
that while units were being fixed, and reached 70 MB with six branches (H101). The failure was only logged, so a failover
went back to the last checkpoint that had fitted.

One table with a row for each end of a tie takes 0.5 MB at that size. A market has about a dozen, each branch has a market
and two more sets of areas, and gob writes a shared table once for each owner.

## Options

To store shared tables once would not do: one market alone has about 6.5 MB of tables that differ (by arithmetic, not measured).

The *essentials* are each area's supply curve to seven digits, its penalty, the prices of the bound, and the best agreement,
which is exact. A new leader prices again from the curves, and can publish that agreement at any time.
These sizes are of six branches with random numbers in the main tables, from `TestALargeRunsCheckpointFitsOneWrite`:

| Areas, ties, periods | Whole | Essentials | Warm start |
|---|---|---|---|
| 60, 150, 192 | 39.4 MB | 2.7 MB | 1.5 MB |
| 120, 300, 192 | 78.8 MB | 5.4 MB | 3.0 MB |
| 120, 300, 192, a reactance on every tie | 157 MB | 10.6 MB | 6.1 MB |
| 120, 300, 384 | 157 MB | 10.7 MB | 6.0 MB |

What a failover costs was measured on a simulated clock, with four modelled areas of 20 units and calls of 1 s. Each figure is
the mean change over four seeds and five moments, against the same run without a failover:

| Areas | No failover | From the whole state | From the essentials |
|---|---|---|---|
| Quick | 43 s | +0.1 s, cost +0.000% | +31.9 s, +0.041% |
| One takes 40 s a call | 205 s | −10.4 s, +0.007% | +13.9 s, +0.252% |
| One is integer-only | 100 s | +0.0 s, +0.000% | +26.2 s, −0.033% |
| With reactances | 142 s | +0.1 s, +0.000% | +27.5 s, +0.048% |

So the essentials cost about 30 rounds, and a different schedule. The 0.25% beside a slow area was partly chance: on 40 other
seeds it was +41.4 s and +0.081%, against −3.4 s and +0.011% from the whole state. That area's plan is not kept, and neither are
the answers behind the best agreement, so later attempts cannot start from it. An attempt that is under way is lost too, so leaders
that change more often than an attempt takes would keep a large run from its first agreement. No failover was timed at full size.

**Both are kept.** To use the essentials always would be simpler, but would make every failover of an ordinary run 30 rounds
dearer for nothing. A checkpoint is whole while that takes at most 3 MiB. The size of the tables says when not to try.

A checkpoint that cannot be stored now shows in the run's progress, in `tieline run`, and in a metric with an alert.

## The other records

A commit is one write, with 81 bytes for each tie and period besides the warm start. Two things could outgrow it, and the
run would then have tried again until its deadline:

- At 300 ties with reactances and 384 periods, the warm start no longer fits. It can be recomputed, so it is left out. The
  essentials would not fit there either, going by the table, and that is reported as above.
- The stated limits admitted 1,000 ties for 10,000 periods. Their product is now limited to 160,000.

A gateway refused a worker's result of over 8 MiB, although the write had room for more. 800 units for 384 periods, all at
fractions, pass that. It now takes 12 MiB.

## A second reader

Real runs of three small areas, 72 ties and 192 periods, whose checkpoints are always the essentials, on three cores, once each:

| Run | Leaders killed | Seconds | Rounds |
|---|---|---|---|
| Day-ahead | 6, about 16 s apart | 124 | 81 |
| Intraday | 4: while fixing, settling, confirming and publishing | 116 | 137 |
| Intraday, another scenario | 0 | 66 | 93 |

All three were valid, and every end price was right by an independent check. The prices were kept, but each kill before the first agreement
cost the attempt under way, about 30 s. **So that part of the progress is still lost.**

Seven chains with faults then ran on a build that always stores the essentials, and one failed. A run that keeps its base version's flows
ends without a stopping test, so the essentials left out its agreement. The next leader panicked and refused the run. The author's
tests had only cold runs. The essentials now keep any agreement that has reached the appraisal.

The limit of 160,000 refuses no size that the manual of 8262d353 named. That build, given 19 ties for 8,760 periods, could not store
a checkpoint and made no version in 90 s (one run, on a busy machine).

## Going on with the attempt

The unit commitments are in the areas' states, so the attempt itself needs little: the main branch's supply curves, its stage's counters, and while
confirming each plan's distance from its targets, which is nearly always zero. The essentials now have those, and the slow areas' plans and open calls.
Quick areas that had not answered simply count as silent for a round. Curves have six digits instead of seven.

| Mean cost of a failover, over six seeds and seven moments | Calls of 1 s | One area at 40 s |
|---|---|---|
| Resuming only before the first agreement | 12.1 s | 20.8 s |
| Also after it, without pricing again | 5.2 s | 11.2 s |
| The same, after [the cuts to polishing and settling](fewer-rounds.md) | **1.4 s** | **4.3 s** |

While 60 areas fix their units, a checkpoint of random numbers has 2.0 MB and takes 75 ms on a busy core (`BenchmarkAContinentalCheckpoint`).
