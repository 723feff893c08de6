# Slow areas plan first

## The problem

At eb95a54 a slow area took part in pricing, and then committed and confirmed in separate calls ([the earlier decision](slow-areas.md)).
With one area at 40 s a call that took about 350 s on an ordinary day, and a warm start saved almost nothing. On scarce days
half of the runs were refused at the deadline.

## The choice

Earlier trials suggested making every slow call a whole mixed-integer solve against one curve for all other areas, so that any call
can be the last. [docs/method.md](../docs/method.md#slow-areas) describes it. We kept the old way in history (48ecbbe) and compared the two in rehearsal.
These are eight tuning seeds at full size, with one area at 40 s and the others at 2 s. Each pair is the median and the worst wait in seconds.

| Day | Before | Plan first, at e1686b6 |
|---|---|---|
| Ordinary | 345, 658 | 144, 180 |
| Ordinary, intraday | 293, 405 | 64, 68 |
| Scarce | 4 of 8 refused | 194, 316 |
| Solar | 466, 833 | 162, 319 |

It costs a little money. The slow area decides at prices that have not fully converged, and intraday runs were about 0.01 to 0.03% dearer than before.
[docs/performance.md](earlier-figures.md#the-suite) has the figures on other seeds.

## What failed

- **A first stand-in that trades nothing and borrows the others' weights** drove the prices to ten million on a scarce day, because the others
  needed the slow area's exports. No stand-in is now steeper than a set limit, and the first one guesses its price from its neighbours'.
- **The slow area's own duals as the only bound.** They prove a bound without another call, but at a kink in its cost they can be far from
  the market's prices, and the stopping test failed for ever. A second test at the market's prices follows such a failure.
- **Waiting for the slow area in every round,** as a fallback. At 40 s a round it nearly always runs into the deadline, so it now comes only after four setbacks.
- **Taking a withdrawn call's time as its length.** The area then looked barely slow. It counts as twice that.

We did not build limits that tell the slow area what each neighbour can take. Without them its plan can split its exports badly among its ties,
by 2,000 MW in one case, which costs one more slow call.

## Repairing the base version

On full-size solar days 2 of 7 intraday runs with a slow area were refused. After a given morning, few commitments fit the noon, and no
attempt from the relaxation found one. The base version has one. So a run whose first attempt finds no agreement now returns to the base
version's flows and commitments, and confirms from there.

On 48 solar days with a slow area, eight intraday runs came to that. Five of them took 516, 639, 307, 874 and 819 s without the repair, and 334, 356, 352, 623 and 572 s with it,
for up to 0.13% more cost. One took 119 and 92 s. Two had not finished without it when we stopped the trial, and took 416 and 394 s with it.

## A refusal that was left

This has since been mended: see [improving.md](improving.md#a-slow-area-on-hard-days). One scarce day in about forty was still refused at full size (tuning seed 10030). The slow area's price leaps by thousands at the end of its
capacity, its plans swing across that point, and pricing does not converge in its 21 calls. We tried three things on 40 full-size and 60 quick scarce or solar days.

| Tried | Result |
|---|---|
| Never waiting for the slow area in every round | That day was still refused. |
| A stand-in as steep as the slope between the area's last two plans, or half-way to it | That day was still refused, and there were 2 to 4 more misses. |
| Making do with the last plan once there is no time to wait (02200d2) | It committed in 453 s, with a `gap_bound` of 2%. But that publishes on prices that have not converged, which the design forbids, so we took it out. |

## A bug that the fault runs found

On a busy machine an area can count as slow when its call is withdrawn, and as quick a moment later. It was then asked for a bound or a confirmation
although it had never priced, its residual was infinite, and the run was refused with "the solver keeps failing". No rehearsal showed it, because their paces are steady.
The stopping test now waits until every called area has answered the last round, and flows are held only when every area has checked its plan.
`TestAreasThatChangeTheirPaceAreOnlyAskedWhatTheyCanAnswer` plays 4,000 runs at random paces, and fails without either change.

The simulator found a sibling. An area on the verge of slow counted as slow while it fixed its units and as quick while it priced, so the run gave up
ten attempts in a row and missed its deadline. An attempt is now given up only for an area that is twice as slow as the last time.

## Transits, and plans that the others cannot follow

On unseen scarce and solar days, 8 runs of 80 with a slow area were too dear, two of them by 2.4% and 4.5%. We traced those two
(seeds 20104 and 20111, which are therefore no longer unseen) and the worst tuning studies, round by round. There were three causes.

**The plan divided its exports among the ties in a way that the neighbours could not take.** An area whose network is not congested does not care how
its export is divided, so its plans differed from the targets by thousands of MW on single ties. The stopping test rightly counted that as
costing the slow area nothing. But the flows were then pinned to the plan, and a neighbour's network could not follow. Removing loops made it worse: that
moved the area's curve, and left its plan 5,000 MW behind.

Such an area can divide its export anew without a solver, because no unit's output changes. It only has to validate the result. So it now takes part in every round with
a *transit*, and only its net export is pinned. On seed 20111 the first agreement came after 195 s, where it had taken 299 to 415 s.

**One attempt could use up all the time.** With rounds of 2 s, a first attempt that went wrong took 280 s, and only then did the others begin.
They now begin beside it after 18 rounds. On seed 20104 the gap bound then came to 0.12% of the cost after 241 s.

**In a congested network, the plan itself can be dear for the others.** Transits do not help there. We tried four things on full-size ordinary days with networks in every area.

| Tried | Result |
|---|---|
| A premium of 2% or 6% of the price on any departure from the targets, in every plan but the first | On 16 studies the cold runs took 163 and 185 s on average, against 146 s. One was too dear, against two, and the gap bounds grew. We did not commit it. |
| Leaving the plan aside, and calling the slow area last to confirm (dd599ec) | On seed 10039 the slow area could not meet those flows either, and the agreement had a gap of twice the value traded. |
| Going back to pricing, with the curves that the others had shown against the plan (5898c51) | In a modelled run the weights ran away, and a day that had a schedule was refused. We did not try it at full size. |
| One more plan within the attempt, at the others' strained prices, while side attempts use the old plan | On seed 10039 the first agreement had a gap of 2.0% of the value traded after 294 s, against 3.1% after 358 s. We kept this. |

That seed still ends 0.27% too dear. Both sides are near the limits of their lines, and straight supply curves hide those limits from each other. Limits that the neighbours
declare, as in the earlier trials, remain untried.

With transits, half of the cold runs on ordinary days passed the stopping test after one slow call, in about 85 s. But they were up to 0.084% dearer than the best known schedule, which is
too near to 0.1%. A first plan must now be nearer to the market than later ones. Ten such studies then took 116 to 130 s, and were at most 0.022% dearer.

### Wrong guesses

- We first gave a pinned area that passes transits a vertical curve in its net export. The clearing over ramps then did not converge, and moved the flows by 250,000 MW in all.
- We first shortened a transit on all ties alike, to keep the net export. That broke the ramp of a tie that was changing as fast as it could, and the validator rejected every transit.
- On scarce days the last 10 MW of mismatch can cost 10% of the value traded. We guessed that settling for longer in such hours would help, and on two studies it did not. The shortage is
  left by the last rounding, and only moves win that money back.
- The share of the good-enough gap that a run with a slow area had to reach was 0.75. Two ordinary days spent 40 and 120 s on the difference and gained at most 0.015%, so the setting is gone.
