# When pricing stops

## The problem

The coordinator sees no costs, so it cannot ask whether the gap is under 0.01% of them. What it can
work out is the *value traded*: net exports at the border prices. That was 11% to 43% of the cost in
eleven studies, and every tolerance is a share of it.

The real test is the sum of the areas' optimality residuals, which costs a solver call in each. So a
free test decides when to pay for it. The first free test wanted the mismatch and the difference in
prices, each valued in money, both under 0.5% of the value traded. By then the residuals were
typically 5 to 25 times inside their tolerance. With one area at 40 s a call, a full-size run took
822 s and 18 of that area's calls.

## What follows the true gap

We proved a lower bound after every round, and compared it with the best bound found for the study.
All figures are in ten-thousandths of the value traded.

| Study | Round | True gap of the bound | Mismatch | Difference in prices | **Their product** | Residuals |
|---|---|---|---|---|---|---|
| 8 small areas, congested | 6 | 21 | 1,459 | 281 | 28 | 31 |
| | 10 | 3.4 | 387 | 119 | 2.9 | 8.7 |
| | 15 | 0.8 | 104 | 46 | 0.3 | 3.0 |
| Full size, no networks | 6 | 9.3 | 731 | 148 | 9.7 | 9.3 |
| | 10 | 1.4 | 125 | 60 | 0.6 | 3.0 |
| | 15 | 0.3 | 48 | 22 | 0.1 | 0.8 |
| Full size, 120 buses an area | 6 | 99 | 3,585 | 294 | 65 | 74 |
| | 10 | 43 | 1,176 | 157 | 12 | 40 |
| | 15 | 12 | 355 | 59 | 2.7 | 15 |

The mismatch overstates the gap 27 to 160 times, since a MW off target costs only as
much as the two prices differ. The product, taken tie by tie and period by period, is of the right
size, though it runs ahead of the gap late on.

## The test

1. The mismatch is worth under 2% of the value traded, and the product under 0.01%.
2. Then the residuals sum to under 0.1%.

On the eleven studies the first part is met in rounds 7 to 13, except for the 120-bus one (under 20).
The bound is by then within about 0.01% of the cost from the best one.

When an area lags, the tolerances of the first part widen two and four times, and the second four times. At
two times, two small studies failed the second part narrowly. That cost each four slow calls.
Whatever is accepted, the gap bound that is published is proven.

The same study with its money scaled by 0.0001, 1 and 10,000 took 14, 13 and 13 rounds.

## Stalls

A stall is a refusal, and we met three.

| Seen | Cause | Cure |
|---|---|---|
| Two toy areas, 12,000 rounds | Stiff weights held the flows together at wrong prices. Nothing moved, so the secant learned nothing. | Failing the second part halves the weights. |
| Six of 160 toy studies, thousands of rounds | Ties of a few MW, against a noise floor of 2 MW and a first breakpoint of 0.05 MW | Both are smaller. See [penalty-rule.md](penalty-rule.md). |
| One of those, still | Its prices are far above the typical one, and the residuals stayed at two to five times their tolerance. | The tolerances grow in proportion after 40 rounds. |

As a precaution the weights also double every 20 rounds while the flows have not met. All 160 toy
studies then left pricing: the median in 12 rounds, nine in ten within 27, and the worst in 161.

Later stalls are in [unusual-days.md](unusual-days.md).

## Fewer rounds when every call takes 2 s

The target is 20 rounds. These trials were on 24 to 40 full-size tuning studies each.

| Tried | Change in the mean rounds | Mean gap bound, % of cost: before, after | Kept |
|---|---|---|---|
| Ask for the residuals at three times the estimate and twice the mismatch | +0.1, and 11 runs of 24 over the target instead of 5 | 0.026, 0.037 | No |
| A step of 0.85 instead of 0.75 | +0.1 | 0.027, 0.025 | No |
| Accept a tolerable mismatch after one round of confirming | -0.2 | 0.026, 0.026 | No |
| Four times the least premium | -0.5 | 0.027, 0.027 | No. We did not try it on hard days. |
| Fix in two rounds instead of three | -0.6 | 0.026, 0.026 | No. It would round rival stations together with much smaller units. |
| Skip settling if the flows are already near | -0.8 | 0.026, 0.027 | Yes. Ten hard days cost the same, within 0.002%. |

The runs that miss the target do so by a failed test, more pricing between the rungs or a second settling, and none of these trials removed those.

## When no agreement exists

Multipliers that pass 20 times the typical price are tried as a separating direction, at one call in
each area. Five kinds of small study that are infeasible even in the relaxation were proved so after 2,
2, 2, 11 and 23 rounds of pricing, and each refusal names ties and periods.

**The looser test broke this.** In a study of eight areas, two lack 5 MW between them in one period.
That is worth too little to hold up pricing, so the run went on to repair commitments for over 600
rounds. There the gaps between whole units blur the direction, and no proof came.

Holding pricing up for every stubborn MW would slow every feasible run. Instead, a run whose first
commitments come to nothing turns back once, and settles the *relaxation* with growing weights. It
either agrees or runs away cleanly. That study is now refused with a proof in round 188. That is not
early, and a run with a lagging area skips it and is refused at its deadline.

## Known weakness

Where the value traded is far above the cost, as it could be with nearly free energy and dear border
prices, these tolerances are loose against the cost. The gap bound would show it.
