# H19: three random studies that were never diagnosed

**State:** fixed in tiny studies by [branch and price](../branch-and-price.md). Larger ones beside a slow area can still miss their deadline (H732). `case3022_goc` [now commits](../outlets.md).

- **A shortage overflowed with no slow area.** That study is now refused with a proof after 24 rounds, and [W14](w14-false-reasons.md) limits the multipliers.
- **A slow area.** While a scarce price climbs, each call looks like a setback. After four the run waited for the slow area in every round, although
  only a dozen rounds then fitted before the deadline. It now does so only if there is time for 20. Of the five refused studies that we looked at, two then committed, and none of
  13 others changed. `TestARunWaitsForEveryAnswerOnlyIfItHasTheTime` shows it.
  The review's own study had another cause. No area quoted a price, so the money scale stayed at its placeholder of 1 while the price was 10,000, and the test asked for more digits
  than the solver has. The scale is now taken from the prices at which the flows first meet. All three of its runs commit, and `test_a_price_of_shedding_is_found_beside_a_slow_area` shows it.
- **An engine.** The review's study committed twice, and its third run was refused. The engine's plans alternate between two, so its residuals never
  pass. To force an agreement there would publish prices that have not converged. To let its weights grow without a limit after 30 calls did not help.
  They must shrink instead: see the end of this file.
- **A scarce hour between a slow area and an engine.** Such runs used to [shed load](w17-engines-stop-too-soon.md), and then ran out of calls.
- **`case3022_goc` is still refused.** It has no test, since it takes 20 minutes of processor time to show. Rehearsed at e861da4 in three areas with reactances, on a busy machine, its prices converged after 93 s.
  Fixing and settling took until about 550 s. Confirming then took 12 s a round, and had brought the mismatch from 57 MW to 4 MW at the deadline. So it lacks speed, and does not stand still.

In the open cases the refusal's reason is true, and the last schedule is kept.

**Cost.** A run whose stand-ins fail, and that lacks the time to wait, keeps them to its deadline.

**A second reader** found the cause in the slow area's study, and ran the review's differential check on fresh seeds of all thirteen kinds, with 8 to 12 s of processor time for a run.

| Build | Runs | Invalid, false bound, false proof or crash | Refused | Unfinished |
|---|---|---|---|---|
| Before the second reader's changes | 486 | 0 | 3 | 6 |
| During them, partly on the slow and engine kinds alone | 521 | 0 | 8 | 11 |
| After them | 191 | 0 | 0 | 3 |

Every refusal had an area at 40 s. Two of the last three unfinished runs were given more time, and committed. This falls short of the 3,000 runs that were asked for, and 5489f1a was not run beside it.

**A third reader** tried the money scale on twelve studies with wind and priced shedding alone, at scales from 0.001 to 100. Eleven committed, at most 1.4% too dear, where the method of 5489f1a committed seven.
The twelfth has a slow area and an engine, and both refuse it at its deadline.

## The causes that a fourth reader found

| Cause | Change | Shown by |
|---|---|---|
| An engine that had only declined to quote had no pace, so the slow area beside it did not count as slow. That area priced against a guess for up to 400 s. | Where rounds take over 20 s, the engine is called first, and again after each of its call's lengths. | `test_a_scarce_hour_is_priced_in_time_between_a_slow_area_and_an_engine` |
| Over-relaxed plans went round in a cycle of two. | After six calls, or a refutation, a period whose price has turned takes the plain step. | The same |
| After a refutation the first flows were three times too far, and the weights' floor then let them move 4 MW a call. | The strained area's curve is the chord between its answers, and the floor falls with the price. A period that has passed its own test is relieved, and not refuted again. | `test_a_scarce_hour_is_priced_within_twenty_calls` |
| The weights' cap let a price rise by a tenth a call while a small lack failed the test. | Such a lack may double the price. | The variants of [W17](w17-engines-stop-too-soon.md): without it, three more of 20 hard ones were refused. |
| An engine's jumps between whole plans kept the weights stiff, and those threw the price about. | After 20 calls, `swings.go` halves the weights with each jump back to an earlier plan. | `test_an_engine_agrees_although_no_price_balances_its_whole_units` |
| An area without a network quotes no price for its market flows. On a loop, that kept the test for a loose bound from ever passing. | Those rows are left out. | `TestALooseBoundEndsPricingAlthoughAnAreaOfOneBusQuotesNoPriceForItsMarketFlows` |

**What failed.** To shrink the weights at any swing published plans that never settle, which `TestPlansThatNeverSettleAreNotPublished` caught. It now has quick engines too. Four more ideas each won as many studies as they lost:
reading a price range from a plan that stays, rounds for a slow area without quick neighbours, counting failed tests across slow calls, and softening a slow area after one.

**What is left.** At 40 s a run has 22 calls. A price that must climb a hundredfold among several engines can take more, and so can a tiny study with tight ramps. One case of
`test_a_scarce_hour_is_priced_within_twenty_calls` is expected to fail. Three studies of congested networks also priced without end. In two the true price is zero, so the money scale is the first-order solver's noise, and
the test asks for more digits than it has. The coordinator cannot tell noise from a low price, so the next thing to try is for that solver to report zero within its accuracy. In the third, two ties with reactances have ramps of about 1 MW.
Two studies with one quick engine made about 200 calls to it without converging. One of them had converged before these changes, and does under any of three small changes of settings, so it is a matter of luck.
In that one the weights grow faster with each call, until the flows only creep. A limit on that growth is worth trying, but did not mend the other.

| The differential check, with 15 to 20 s of processor time for a run | Runs | Invalid, false bound, false proof or crash | Refused | Unfinished |
|---|---|---|---|---|
| At e861da4, all kinds, seeds 40000 to 40029 | 1,016 | 0 | 6 | 4 |
| At e861da4, ten kinds, seeds 40030 to 40059 | 761 | 0 | 0 | 3 |
| With nearly all these changes, six kinds, seeds 42000 to 42044 | 680 | 0 | 7 | 5 |
| Of those, `slow-engines` | 122 | 0 | 5 | 1 |
| The same seeds of `slow-engines` at e861da4 | 116 | 0 | 7 | 2 |
| With all of them, all kinds, seeds 43000 to 43023 | 811 | 0 | 3 | 3 |

So on random studies the gain is small. It is larger on the scarce hours for which the changes were made.

**A fifth reader** undid one more change, which had widened the tolerance on a slow area's distance fourfold when time was short. The factor was that of the other tests, but the runs that it let pass were not cheap,
and were often too late to be relieved. We rehearsed 36 scarce studies with an area at 40 s, each with deadlines of 400, 650 and 900 s:

| 108 runs | Refused | Over 0.5% too dear | The worst, by deadline |
|---|---|---|---|
| Widened | 37 | 20 | 4.5%, 5.8%, 5.5% |
| Not widened | 40 | 19 | 3.0%, 1.9%, 1.0% |

A refusal is better than such a schedule. `TestAShortageOfTimeDoesNotWidenASlowAreasTolerance` fails with the change. One case of `test_a_scarce_hour_is_priced_within_twenty_calls` now agrees too late for relief, and
is an expected failure of [W17](w17-engines-stop-too-soon.md). To widen only while three more slow calls fit gave nearly the same results as not to widen. The two tables above, and W17's, were measured with the widened tolerance.

The study with a quick engine that had converged before these changes does still commit, after 277 calls and 156 s of its 900. Its first agreement is 25% too dear, and its engine proves no bound. At e861da4 it was 2.2% too dear after 50 s.
Thirty-one scarce studies were begun by the method of e861da4, and most were taken over from its checkpoint at some point, with no error. Eleven were restored after every answer, with none either. That makes calls look short, and the shortage with
every area at 40 s was then refused without a proof. The review's check with odd answers, on 3,000 seeds before these corrections and 3,000 after them, found no hang and no panic. A full-size day with an area at 40 s (`slow-area`, seed 20200) took 77 s, and its intraday run 62 s, as at 5489f1a.

## Two studies that became worse

**A sixth reader** switched the changes off one at a time on that study (`engines`, seed 41000), and on one that e861da4 committed 24% too dear and that is now refused (`slow-engines`, seed 44105).
Each was also rehearsed with its demands moved by about 0.1%.

- **Seed 44105 is refused because a lack may double the price.** Its lack comes from whole units, so the price swings instead of climbing, and the run is still confirming at its deadline. All 12 moved copies are refused too,
  and e861da4 commits them 24% too dear. We tried to allow the doubling only while the plans stand still. The study was then 30% too dear, and a scarce one went from 1.3% to 5.2%, so we did not keep that.
  `test_three_engines_with_large_units_agree_within_twenty_calls` is expected to fail.
- **Seed 41000 has no one cause.** Under both methods its prices go round a cycle until they happen to pass, and the first agreement is either cheap or very dear. Eight moved copies were 0.7 to 29% too dear at e861da4.
  Now seven are 0.7 to 36% too dear, and the eighth had not ended after 250 calls. The four long runs all take more calls than they did. Without the plain step the study itself costs 0.6% too much,
  but two of those four cost 25% and 37%, and to do without `swings.go` is no better. Given the usual time for improving, the dearest copy ends 0.45% too dear.

To tell a defect from scatter, both methods had the fresh seeds 45000 to 45199, with 15 s of processor time for a run. No result was invalid, and there was no false bound, false proof or crash.
The excess is over the mixed-integer optimum, in the runs that both published: 532 and 443. Most of these runs have no time for improving.

| Kind | Method | Runs | Refused | Unfinished | Over 0.5%, 5% and 25% too dear | Mean time |
|---|---|---|---|---|---|---|
| `engines` | e861da4 | 565 | 1 | 10 | 117, 46, 21 | 27 s |
| `engines` | With the changes | 568 | 0 | 9 | 108, 43, 16 | 25 s |
| `slow-engines` | e861da4 | 516 | 43 | 2 | 98, 26, 6 | 296 s |
| `slow-engines` | With the changes | 536 | 22 | 7 | 97, 24, 6 | 268 s |

Of the first runs that one method published and the other refused, 17 were refused by e861da4 and five by the new one. Thirteen runs became cheaper by over 5% of the optimum, and eight dearer. So single studies move both ways,
but the refusals are halved and the costs are no worse. The old bug was the worse one, and the changes stay.

**The tests.** To mark one case of `test_a_scarce_hour_is_priced_within_twenty_calls` as expected to fail was right: its study and limit are the same, and it had passed only under the widened tolerance, which was undone.
But such a mark also excused a refusal, an invalid schedule and a false bound. Now each mark excuses either the cost or the refusal, and nothing else.
The awkward studies gave the same times, rounds and flows on one busy core as on six, and with the numerical libraries held to older instructions. Still, an answer that used over 0.25 s of processor time could have changed a run, so each now takes exactly its floor.

**A reader of the tests' last change** (26d18649) finds their limits the same and their excuses narrower. With `floors_only`, processor time above a call's floor no longer counts,
so they cannot notice a slower solver. They test the method, and the reader accepts that.

## Free power, and what is still refused

**Prices of zero are fixed.** The first-order solver now says how large its noise is, and an area quotes zero for anything smaller, so the noise does not become the money scale. Both studies above commit at the optimum, and so does
a third that had no part in this (`networks`, seed 46009). `test_congested_networks_agree_where_power_is_free` fails without it. It holds for an area once its workers are upgraded.

**Slow engines are still refused** in about three runs of 100 of the kind `slow-engines`. Of 19 such cold runs, 13 were still pricing at the deadline or began to confirm with too few calls left, mostly because plans with large units
keep the prices swinging. In five the plans had settled, but the quick areas' bounds kept failing the test. One had refuted its prices late. These attempts failed:

| Attempt | 39 hard studies, of which 20 had no end | Fresh runs that had taken over 400 s |
|---|---|---|
| Limit a period's weights by the size of an engine's last jump, and count failed tests across slow calls | 18 | Not run |
| Begin `swings.go` after 8 slow calls, and repeat a failed test without a slow call if that area is near | 14 | 10 refused and 5 unfinished, where there had been 9 and 4 |

The hard studies were chosen because they fail, so any change mends some of them. Both ways of reaching the test for a loose bound sooner also published one study 24% too dear while its prices were still drifting. We kept none of this.
`case3022_goc` was not run again.

**Tests that were owed.** `TestASmallLackMayDoubleAPriceThatIsClimbing` and `TestAPriceThatWaversWhileEveryPlanStandsStillHasNotSettled` each fail with their change taken out, and so does the test of an area of one bus in the table of causes.
The proof after five rounds of confirming weakens no promise: it is an earlier try, and the one after a failed attempt remains.

**A second reader** of these changes ran seed 44105 again, which is still refused, and seed 41000 of `engines`, which still commits 25% too dear with no time for improving.
On seeds 50000 to 50029 of all thirteen kinds, 995 runs had no invalid result, false bound or false proof. One was refused, 18 were unfinished after 8 s of processor time, and one showed [H30](h30-flows-that-were-not-numbers.md).

## After the fixes of W46

Of [1,294 runs on fresh seeds](w46-false-bounds-beside-odd-units.md), one was refused, and five were unfinished after 8 or 10 s of processor time. All five published when they were given 60 or 70 s.

The refused one is seed 82204 of `slow-engines`, with two engines and calls of 40 s. From 320 s on, the mismatch stood at 4.9 MW for about eight calls, while the dual residual grew a thousandfold. The plans then jumped by up to 38 MW,
and the run was still pricing after its 22 calls. That looks like the case above of a price that must climb far among engines. The method was not changed.

## The last differential check

At c44aef1c, seeds 81000 to 81094 of all thirteen kinds made 3,231 runs, of which 2,979 were feasible. None had an invalid result, a broken ramp, a false bound or a false proof. One crashed, which was [H32](h32-engines-without-ties.md), and is fixed.

| Kind | Feasible runs | Refused | Unfinished at the limit of processor time |
|---|---|---|---|
| `slow-engines` | 258 | 11 | 1 |
| `slow` | 264 | 5 | 1 |
| `mixed` | 276 | 1 | 0 |
| `medium` and `networks` | 531 | 0 | 2 |
| The other eight | 1,650 | 0 | 0 |

So about four runs in 100 are refused with slow engines, and two in 100 with a slow area. No diagnosis of those sixteen is recorded.

Commit 5489f1a was run on the first 36 of these seeds only, which made 1,176 runs. It refused 8 feasible ones and left 15 unfinished, where c44aef1c refused 4 and left 2 unfinished.
It also had 17 results that broke a ramp, one false bound and one crash, where c44aef1c had none. The two ran at different times on a busy machine, which can move the limit of processor time.

## Two studies with quick areas alone

Both came from 3,231 runs on fresh seeds at c44aef1c. In both the money scale is far below prices that matter. Neither is new, and the method was not changed at first: a later change of scale would also reach runs that now commit.

**Seed 81046 of `mixed` is refused** after 3,600 rounds, as it is at 5489f1a. One area's power costs under 0.1 for a MWh, and its neighbours' costs from 3,400 upward. The money scale is the median of the first quotes, which is 0.067,
and only a scale that nobody quoted is ever corrected when the flows meet. The last period's price has to climb from there to thousands. By round 590 it is 3,731, and the areas are about 0.5 MW apart. That is less than the 2 MW that counts as noise beside unlimited ties, so no weight is raised for being stuck,
and the price gains 0.33 a round. The flows count as having met, the bounds then fail the test, and each failure halves the weights, so the climb becomes ever slower.
With the cheap area's costs multiplied by 10,000, the study commits at the optimum after 53 rounds. Three changes of settings each left it pricing after 800 rounds: no softening, a noise of 0.05 MW, and a range of valuation of a million.
[The next section](#a-stalled-run-takes-a-larger-scale) has the fix.

**Seed 81049 of `medium` prices for thousands of rounds.** Every unit is free, so the scale stays at its placeholder of 1, while shedding costs 27 billion. The bounds keep failing the test, and the failures halve the weights down to their floor, where the flows wander by tenths of a MW.
The first run commits after 1,811 rounds and the second after 167. The third was still pricing after 10,438 rounds and 522 s of its 900, and was not run to its deadline. At 5489f1a the first run was still pricing after 5,099 rounds.
With the prices of shedding and of lacking reserve divided by ten million, the first run commits after 13 rounds. So those prices are the cause, perhaps through the solver's accuracy, which we did not measure.
At 2 s a call the first run commits after 193 rounds. It is now [H34](h34-free-units-and-dear-shedding.md), which has the cause and a test.

## A stalled run takes a larger scale

This mends seed 81046, which the last differential check found. After 300 rounds of pricing, if the flows meet with no area short and a price is over a thousand typical ones, pricing starts again with a hundredth of that price as its money scale.
The stopping test must then be passed afresh. A run that ends pricing sooner is not touched.

The study commits at the optimum after 443 rounds. Twelve copies with their demands moved by up to 0.1% all commit, after 394 to 715 rounds. One is 1.4% too dear, within its bound, and the rest are at the optimum.
`test_quick_areas_agree_although_one_is_far_cheaper_than_the_others` is now an ordinary test, and `TestOnlyALongRunWhoseFlowsMeetAtAHugePriceHasStalled` shows each condition.

**What is left.** At 2 s a call the study commits after 389 of its 450 rounds, but one of eight moved copies is refused. The last period's price was 3,803 to 4,090 in the twelve copies, and is 3,850 in the study.
**What failed.** With a tenth of the price as the new scale, three of those eight copies were refused.

**Cost.** A run that would have ended soon after round 300 prices again, with wider tolerances than it had.

**The differential check** ran with and without the change, with 15 s of processor time for a run, and mostly with no time for improving. On seeds 86000 to 86007 of up to seven kinds, all 118 runs took the same rounds, and none was refused.
On seeds 86100 to 86121 of `mixed` and `unlimited`, half of the areas were made 10,000 to a million times cheaper. Both builds published 122 of those 125 runs, and left the same feasible one unfinished. One more seed showed [B68](b68-huge-market-flows.md).
No result was invalid, and there was no false bound or proof. Only one run is known to have taken the new scale (`mixed`, seed 86110): it commits at the optimum after 371 rounds, where it had taken 838. So the evidence on such runs is thin.
Three runs that were too short to be touched differ in their rounds but not in their outcome, presumably because of where the limit of processor time fell.

**A second reader** found no fault in the larger scale. On seeds 87000 to 87019 of `mixed` and `unlimited`, 117 of 118 runs were published, with no invalid result, false bound or false proof. We did not count how many took the new scale.
The other, seed 87004 of `mixed`, has free units and shedding at billions, as in [H34](h34-free-units-and-dear-shedding.md), and was still pricing after 8,000 rounds with the change and without it.
At 2 s a call, 16 copies of seed 81046 with their demands moved by no more than a part in a trillion all committed at the optimum, after 379 to 444 of their 450 rounds. An intraday run from the raised scale took one round.

## The check after the last changes to the method

At d02f3475, seeds 88000 to 88094 of all thirteen kinds made 3,210 runs, of which 2,951 were feasible. None had an invalid result, a broken ramp, a false bound, a false proof or a crash.
Seventeen were refused, all among the 244 feasible ones of the kind `slow-engines`. Four reached the limit of processor time: `mixed` 88091, `engines` 88080, `many-ties` 88019 and `networks` 88042.
Those 21 were run again at 4c4ef3d7, before the larger scale and the check of prices. Sixteen were refused there too, and four reached the limit. `networks` 88042 gave no complaint on either build when it was run by itself. None has been diagnosed.

## A lone engine that creeps

Its weights grow while a price is stuck. Once it has started its unit, it moves one or two MW a call at the same marginal cost, which is too little for a secant. `creeps` now softens such a period fourfold.
Of 75 tiny studies with one engine at 40 s, which were used for tuning, two had been refused and none is now. Their costs are about the same.
With several engines the rule had one of the method's own test days refused, so it holds only for a lone one. `test_a_slow_engine_behind_a_ramp_is_priced_in_time` still fails.
`test_a_slow_engine_that_creeps_is_priced_in_time` has a study that was refused before.

In the study behind a ramp, five calls pass with a weight near zero while the engine stands 300 MW off its target. We tried a floor under that weight, so that the price moves by a quarter in each call.
The prices then swung to 8,000, and the run was still refused.

## Tests that no longer exist

- `TestOnlyALongRunWhoseFlowsMeetAtAHugePriceHasStalled` has given way to `TestOnlyALongRunWhoseFlowsMeetAtAHugePriceTakesANewScale`.
- `TestAPriceThatWaversWhileEveryPlanStandsStillHasNotSettled` and `TestASmallLackMayDoubleAPriceThatIsClimbing` were removed in e5ebefe1.
- `TestARunWaitsForEveryAnswerOnlyIfItHasTheTime` was removed in 04a2dcc0.
