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

## A refusal that is left

One scarce day in about forty is still refused at full size (tuning seed 10030). The slow area's price leaps by thousands at the end of its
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
