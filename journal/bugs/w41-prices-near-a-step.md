# W41: near a step in an area's costs, the neighbouring step's price is published

**State:** closed by [end prices](../end-prices.md), which replaced the sharpening below.

**How it showed.** In a ring of three areas with six linear units each, published prices were compared with the true marginal costs at the published flows, give or take 1 MW.
In 5 of 70 rehearsed first runs one was 16 to 28% outside that range. On a cluster, 12.4 was published for 17.8. Each was right for an output at most 12 MW away.

**Causes.** There were two, which a central linear programme told apart.

- In those five runs the prices were the programme's multipliers, to within 1%, and the flows were a few MW off. A unit that costs nothing to keep on is on by no more than its load
  in the relaxation. The dive rounded such a marginal unit off, since that lost little, and the flows then went past a step in a neighbour's costs.
- In three other runs the price itself was 6 to 9% off. The published price is the mean multiplier at the stopping test. An area that has reached a step stays there while that moves on
  to the next. The MW by which it misses its target cost less than the test allows, so pricing ended on the way.

**Fix.** The dive rounds up a unit that has no minimum output, no cost of idling and no cost of starting. After the stopping test, `sharpening.go` goes on with ADMM, balancing each period's residuals,
until every tie's ends answer within 0.25 MW and 2% of their terms. Such prices are exact for demands and costs that are that near the real ones.
The later stages and the warm start take the sharper curves. The bound and its prices stay as they were. If an area hangs or fails in these rounds, the run goes on without them.

| 100 fresh rings | Before | After |
|---|---|---|
| A price over 5% from the central programme's | 6 | 0 |
| The worst of those | 13% | 1.8% |
| A price over 5% from the marginal costs at the published flows | 16 | 1 |
| Mean rounds | 16.3 | 18.0 |

The one that is left is 36% off at its flows, as it was before. Its prices are within 2% of the central programme's, and its gap bound is 190, so its schedule is not the optimum. We did not find out why.

**What is left.** Nothing is sharpened if rounds are too long for [the last section](#dear-rounds), if an area is slow, takes bids or shares market flows, or if time is short. Nor is it in a run that keeps its flows without pricing,
or in a period that is not sharp after 30 rounds. To sharpen those would cost slow calls. Published prices are the relaxation's, so units that do cost something to keep on can still leave the flows past a step.

**What failed.** Holding the stopping test back until each net export was within 0.5 MW of its target left 2 of the 70 runs wrong, for 17% more rounds. It did not touch the first cause.
Balancing the residuals after every round, and not after two alike, kept a price swinging between 25.7 and 28.3.

**Cost.** Up to 30 more rounds of under a second each before the first agreement, in what-ifs too, and at most 3% of the time that the run has until its deadline. Nothing new crosses a border.
An earlier build cannot read a checkpoint that was taken in these rounds.

At full size that is a large part of a quick run. `python bench/main_job.py --seed 1 --intraday wind-forecast --from-period 12` ran alternately on the two commits, three times each,
on a machine with 32 cores that did nothing else. The times are the median and the range.

| | 5489f1a | 3506470f, with this fix |
|---|---|---|
| The cold run, s | 3.5 (3.4 to 3.8) | 4.8 (4.7 to 5.5) |
| Its rounds | 21 | 49 |
| Its solves | 232 | 560 |
| Its gap bound | 66,600 | 62,610 |
| The intraday run, s | 2.0 (1.9 to 2.1) | 3.2 (3.1 to 3.4) |
| Its rounds | 14 | 44 |

Both results were valid. The whole benchmark used 18% more processor time. At 4204ead8 the times [were still those of 5489f1a](../cost-of-the-corrections.md), but the commits since then were not timed one by one.
The 28 and 30 extra rounds are about as many as sharpening may take, so **at full size it may end before every period is sharp.** That was not examined.

**Tests.** `test_a_price_near_a_step_is_the_marginal_cost` was expected to fail, and passes with the same seeds and limit. `test_a_price_is_not_left_between_two_steps` fails without sharpening, and `sharpening_test.go` covers checkpoints and
areas that hang or fail. `test_a_price_of_slow_areas_is_not_left_between_two_steps` is expected to fail.

**A second reader** rehearsed 17 fresh scarce studies with calls of 0.2 s. Five had a price of about a third of the true one without sharpening, and four of those are right with it, as is the next run's.
In the fifth, 5 MW lacking in one of 24 periods, all 30 rounds left 81 for 300: see [W35](w35-price-of-a-scarce-hour.md). No right price became wrong.
Of 184 random runs, none was invalid or had a false bound or proof. Seven reached a limit of processor time, and one of those also a longer one, as it does without sharpening.
Eight small shortages were refused as before, 30 rounds later. On a real cluster, a run whose leader was killed three times committed at the right price.

**A third reader** finds the changed test as strict. With its mark removed, it has the same five seeds and the same limit. The function that was split in two builds the same rings from the same draws, with the same
calls of 0.1 s, and judges the same ties. The new expected failure shows slow calls only, and none of the other cases that are left.

**The fix broke a test of privacy.** At 61e2ed7e, `tests/privacy/test_leaks.py` failed every time, since its recording had no offer. The north's marginal unit costs nothing to keep on. The dive now rounds such a unit up,
so no gap was left to trade in turns for. A what-if was added in which that unit is dear to keep on, and no assertion was removed. A reader who had not written that change found it less strict than the recording at e8838a95, in two ways:

- There, the north's offers came from a publishing run, and now only from a what-if. The scenario now runs as both, and a new test asks for both.
- The costs of the unit that made the gap were round numbers, for which nobody searched. They are markers now. The other units' markers were in the scenario already. `MARGINAL_PRICE` is not one, since multipliers reveal it.

It also depended on speed, as the older recording did by its design: the cluster stops improving 3 s after a run's submission. Three copies of the file on two cores all failed. These two runs now end after a number of attempts,
or two minutes. The same three copies then passed, as did three on more room. With five clusters on two cores, ten such what-ifs took 29 to 35 s each, and both areas made offers in all of them.
An area whose calls take over 3 s, and five times the others', still counts as slow and makes no offers.

The author of the first change read the second, and found that it only adds markers, a run and a test, and removes no assertion.

## Dear rounds

**A fourth reader** read the stage for hangs, for checkpoints and lost states, and for what crosses a border, and found no fault there. But a period that does not become sharp keeps the price that passed the test, even if
these rounds have left that far behind. [W35](w35-price-of-a-scarce-hour.md#quick-areas-and-full-ties) now withholds such a price if the agreement contradicts it too.

Rounds of a second or more are now spent on sharpening as well, if no area is slow and five of them fit into its 3% of the run's time. None is begun that would end after that.

| Rings with calls of 2 s | A price over 5% from the central programme's, before and after | Mean time, before and after |
|---|---|---|
| 150 | 15, 4 | 26 s, 34 s |
| 60 others, on the final code | 9, 0 | 27 s, 35 s |

**Cost.** Up to 3% of the time until the deadline, which is 27 s of 900, in what-ifs too. Scarce studies at that pace took 57 s where they had taken 38 s, and five small generated days took 6 to 14 s longer. Full size was not timed.
With the default time for improving, nine other small days took 8 to 28 s longer. None was dearer by more than 0.001%, and none had an unknown price.
Of 257 runs on random studies, none was invalid, had a false bound or proof, or was refused though feasible.

**Tests.** `test_a_price_is_not_left_between_two_steps_by_calls_of_two_seconds` is the former expected failure, with the same study and limit. The expected failure now has calls of 6 s.
`TestTheTraceHasOneLineForEachRound` still demands the exact order of the tasks, which now has prices after the bound.

**What failed.** To spend dear rounds only where every area of a zone waits at a step left 12 of the 150 wrong. To spend them where an area has nine ties took a proof of a surplus to 32 rounds,
which `test_a_small_surplus_is_proved_in_the_first_attempt` does not allow, so those runs are as before. What is left needs more of a run's time, or calls to slow areas and engines, and has no small fix that we know of.

**A fifth reader** ran the dear rounds against a build without them, and found no new wrong price and no refusal.
- In 28 fresh scarce studies with calls of 1, 2 or 5 s, no ordinary hour lost its price. The rounds put right a price that had been 47% off, and three that had been 5 or 6% off. Four runs kept a price that was 13 to 73% off.
  The worst two had calls of 5 s, so only five extra rounds: 52 was published for 30, and 41 for 25.
- **The 3% limits these rounds, and not the run's delay.** They come before the first schedule, so `--improve-for` does not cut them short, and the later stages start from other curves. Of twelve runs on tiny generated days with calls
  of 1.5 s, one took 84 s for 50 s, where 3% was 18 s, because fixing took 130 rounds for 59. One first schedule was 0.9% dearer.
- On a real cluster with calls of 1.05 s, the coordinator's leader was killed during these rounds. The run went on, kept to their time, and committed a valid schedule. Its unknown price was `unknown` in the report and `nan` in the export.

## Tests that no longer exist

- `test_a_price_is_not_left_between_two_steps` has given way to `test_no_price_is_left_between_two_steps`.
- `test_a_price_is_not_left_between_two_steps_by_calls_of_two_seconds`, `test_a_price_near_a_step_is_the_marginal_cost`, `test_a_price_of_slow_areas_is_not_left_between_two_steps` and `sharpening_test.go` were removed in 8229c047, with [end prices](../end-prices.md).
