# KW4: a wide gap with negative prices and lossy ties

**State:** open, but narrower. Nothing was changed for it.

**Found by** a benchmark of [stores and losses](../stores-and-losses.md), whose gap bound was 1.9% of the cost.

The same command, with one replica on nine busy cores, now commits after 129 s at a cost of 914.4 million, with a gap bound of 0.49%. A rehearsal's first agreement is the same.
The relaxation's own share was earlier put at 0.19%. Whether the rest is the schedule's fault or the bound's is not known, since no central solve was run.

**Test.** `test_an_idle_lossy_tie_is_proved_best_at_a_negative_price` is expected to fail, with 0.52% in two areas. That schedule is the best, so there the whole gap is the bound's:
the relaxation burns 9 MW by sending power both ways.

**At full size** it is shown by `python bench/main_job.py --areas 16 --periods 192 --period-minutes 15 --day solar --losses --seed 7132`.
