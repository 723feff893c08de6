# Fewer rounds, and less work in vain

Rehearsals of 12 areas and 48 periods, once each, unless stated. Times are core-seconds.

## Kept

| Change | How we knew | Gain | Cost |
|---|---|---|---|
| A proof of infeasibility waits for stalled flows at 1,000 typical prices | Two useless proofs took 11 of a scarce day's 55 s. At 60 areas in quarter-hours they took 1,750 s. | All of that. Stalled flows alone were too weak a sign: a climbing price stalls them too. | A true shortage is proved some rounds later. |
| Polishing ends after a turn that gains under 1% | At 60 small areas, eight rounds took 42 s, and the last six gained nothing. | Six rounds | |
| Settling is repeated only if confirming lost 1% | It gained 0 to 1.5% of the gap in three studies. | 6 to 8 rounds | |
| Settling's tolerance grows with its rounds | Its estimate rises while an area lacks a unit that only confirming can start. | About a round | Growing a round sooner cost 0.023% beside hydro areas. |
| No side attempts beside a long first one | At 60 areas on 32 cores every first attempt would have started five. | By reasoning; not measured | |
| A miss that moves to a fresh period raises every premium | A prototype's hydro areas passed a miss back and forth. | Not shown: two studies with four hydro areas in eight confirm in 1 and 4 rounds either way. | |
| Pricing stops over-relaxing once it has twice moved apart | A scarce day took 92 rounds. | Plain steps throughout took 38. The cause was in the solver, though: see below. | |

That solver stopped after one pass, 18,000 MW out of balance, since its tolerance was a share of the penalty at those very flows. Tighter
tolerances did not show it (79 and 118 rounds). Comparing single answers with the exact solver's did. Mended, the day takes 20 rounds.

## Lost

| Option | Result |
|---|---|
| In a what-if, only the changed areas decide their units again (37f0358d) | It ended 2 of 6 what-ifs, in 17 and 23 rounds. The other four took 35 to 44 rounds instead of about 24. With fixed units the others are too stiff: gaps were three to five times those of a full negotiation. |
| Ten times the least premium | One round fewer, one more, and none, in three studies |
| One round of settling, and premiums that grow sixfold | 1 to 4 rounds fewer, at up to 0.003% |
| Repricing only above 3 or 4 times the gap | 3 to 10 rounds fewer, at up to 0.02% on a solar day |
| Rungs under a tenth of the weights | 0.004 to 0.019% dearer in four studies of four |
| Pricing to five times the estimate | 2 to 4 rounds fewer, which are the cheapest, and gaps 0.008% wider |

The method's own work at 60 areas, 150 ties and 192 periods is 43 ms and 19 MB of allocations a round on four busy cores, a third of it in the
clearing (`BenchmarkAContinentalRun`). That is 3% of a round, so it was left.

## Fixing, at continental size

Once pricing was quick, the rounds of fixing were three quarters of the wait, at a gap of 0.03%.

| Change | Result |
|---|---|
| While the gap has room, rungs are repriced less and taken faster | An ordinary day fixes in 3 rounds instead of 6, 0.002% dearer. Judged by the residuals alone, a scarce day's gap went from 0.038 to 0.068%. With the mismatch's value counted it is 0.045%, in 7 rounds instead of 9. |
| Without room, at least five rounds of settling | Fourteen took a scarce day from 0.074 to 0.052%, for 2.8 s. Five were not measured alone. |
| Each failed stopping test widens the next | A solar day of 60 areas spent 27 rounds on three more tests. A tolerance 3.5 times as wide did a scarce day no harm. |
| An area that stays short decides afresh | A solar day fixes in 17 rounds instead of 50. |
| Few moves among many areas | 900 s of attempts at 60 small areas found nothing better than the first. |

Still open: that solar day (60 areas, 48 periods, 100 buses, before these changes) had no agreement after 110 rounds. Confirming took its gap from
0.56 to 0.88% of the value traded, with hundreds of small misses between congested networks.

Seventeen settings went: five switches, and others that were merged with a near twin or removed with their rule.
That is far from half. Relief now acts in 4 of 400 runs of the day that was made for it, and is the next candidate.

## Price spikes and jumps

[fitted-prices.md](fitted-prices.md) has the later rule for spikes.

A scarce day in quarter-hours (12 areas, 100 buses) had one period at 38,000 a MW, settled to 1% by round 22. The value traded counts it at ten typical
prices, but the solvers' errors there count in full, so the residuals stayed at 4.0, 2.7 and 1.0% against a tolerance of 0.4%. At 60 areas pricing never ended.
Counting the spike after a failed test ends it in round 32. The run commits in 69 rounds, but with a gap of 0.21%, over half of which was there when pricing ended.

Long jumps of the pump left a solar day's first agreement 2.1% off. Limited to twice the mismatch for the first attempt's first 24 rounds, they leave 0.14%.

Commit 4f110900 also ended pricing after four failed tests if the residuals had stopped falling and the prices stood still. We removed that again.
It set no limit on the residuals, so a run could publish without having converged, and no study had shown such runs to be cheap.
Up to 16 areas, spikes too count only after four: after one, an own solver's plant at 10¹¹ an hour was priced too roughly, and its run was refused.
