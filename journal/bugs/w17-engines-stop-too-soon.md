# W17: with integer-only engines the stopping test passed too soon

**State:** fixed in tiny studies by [branch and price](../branch-and-price.md), apart from slow black boxes (W920). Before that, with [scouting](../scouting.md#unseen-seeds), 2 of 1,000 tiny studies still shed load needlessly. Its own studies pass, under [one rule of relief](../one-stand-in.md) that replaced the fixes below and their tests. That relief may outlast `--improve-for`. Of 70 tiny scarce studies 5 are still over 0.5% too dear: see [H19](h19-random-studies-that-are-refused.md) for refusals.

**How it showed.** A schedule shed load beside spare units, and was 1.8 to 6.1% too dear, with most of the run's time unused.

**Cause.** The test passed after three calls, with 300 MW lacking in one hour and its price at 82 where 5,000 was right. It tested the product
of the two residuals, and the dual one alone. Under soft weights both are small whatever the primal residual is.

**Fix.** The primal residual is tested alone too, in each period whose price is still moving one way. There it may be worth 0.05% of the value
traded. The first three calls' prices do not count as a turn. On nine variants of the study, with 30 to 600 MW lacking and calls of 0.1 to 40 s,
the worst schedule is now 0.08% too dear.

**What failed.** To test every period, at 0.2%, gave 0.002% on the first study. But whole units leave a mismatch at any price. On generated
days with all engines at 40 s, five runs took 480 to 720 s and two were refused. Counting turns in the first calls left a lack of 30 MW unseen.

**Test.** `test_engines_go_on_while_the_price_of_a_scarce_hour_is_climbing`. Its case of 30 MW fails on the old code.

**Cost.** On seven generated days with 3 to 6 engines at 40 s, the first agreement took 400 to 560 s where it had taken 280 to 440 s. None was refused, and
they cost up to 0.2% less. The scarce study at 40 s takes 720 s of its 900. Of 26 tiny random studies with engines and a slow area, one more
was refused, with its prices still rising. Of 35 with quick engines, none was.

**A second reader** drew 130 variants of the study, with 5 to 600 MW lacking and every mix of engines and slow areas. 23 were published more than 0.5% too dear, and up
to 31%. The new test covers only engines that plan by rounds. A lone engine, or a slow area with a relaxation, was often called once, and its neighbour then shed load to follow that plan.

No test at the present prices can see how dear the last MW will be, but confirming shows it. So `refute.go` withholds a first agreement that has lost over 4% of the value traded, if an area
closed what pricing had left open at over four usual prices. Pricing starts again from that answer, with a floor under those periods' weights and a test of each one's dual residual. Of the 23,
14 now cost at most 0.25% too much, and three cost 0.5 to 1.4%. Six are refused at their deadline, all with calls of 40 s.
`test_no_load_is_shed_for_want_of_asking_the_area_that_has_spare_units` has three cases, each of which was 18% too dear.

Such a run takes one to six minutes longer at 40 s a call. A loss under 4% of the value traded is not noticed, and a third agreement is accepted. These attempts failed: to go on pricing while
an area is stuck changed almost nothing; without the floor, the same prices passed again; without the dual test, one schedule was 37% too dear; and to refute on any dear move
lost three of about 50 random studies whose loss came from whole units.

On 100 further variants, which had no part in the tuning, 25 schedules were more than 0.5% too dear before this change, by up to 17%, and one run was refused. After it four were, by up to 1.6%, and five were refused.

**Pricing again caused a new bug.** The worked example with three own solvers never converged. One engine's whole unit fixed its flow, and under the stiff
weights a fifth of a MW looked like a price that was 80 too low. The test of each strained period's prices now lapses after 16 slow calls, and the ordinary
stopping test remains. `tests/adapter/test_three_ways.py::test_a_day_of_runs` fails without that.

**A third reader** rehearsed four full-size studies with this change and at 5489f1a. They took the same time and rounds, but for one round of one intraday run.

| Study | First run, now and at 5489f1a | Intraday run, now and at 5489f1a |
|---|---|---|
| `slow-area`, seed 20200 | 77 s, 77 s | 62 s, 62 s |
| `slow-scarce`, seed 20200 | 131 s, 131 s | 44 s, 44 s |
| `slow-scarce`, seed 20201 | 139 s, 139 s | 68 s, 68 s |
| `one-engine-scarce`, seed 20201 | 142 s, 142 s | 74 s, 72 s |

So these do not show what a refutation would cost at full size. The test's three cases, and an intraday run of each, were also rehearsed with the run restored from its checkpoint before every answer. Each
refuted its prices once and committed within 342 s, and the first runs cost at most 0.02% too much. A refutation does not look at the time that is left.

**A fourth reader** traced the schedules that were still too dear. Most had the right prices. A slow area's plan was a few MW off, and its neighbour followed it at any premium, by shedding load or by backing
down cheap units. More time for improving did not mend that. So `relief.go` confirms such an agreement once more, with the roles exchanged, and keeps the cheaper one.
`test_the_last_mw_of_a_slow_areas_plan_are_not_followed_at_any_price` has four cases, which were 0.7 to 2.9% too dear. In the others the test had passed on a price that had only wavered,
while every plan stood still and 20 MW were lacking. Such a turn no longer counts. The lapse after 16 calls was read and left as it is: no variant that we traced was dear because of it.

| 200 variants that had no part in the tuning | Over 0.5% too dear | The worst | Refused | Mean time |
|---|---|---|---|---|
| At e861da4 | 7 | 1.4% | 14 | 340 s |
| With these changes and those of H19 | 3 | 0.7% | 7 | 304 s |

**A fifth reader** found that relief broke the promise of `--improve-for` far more than the fix needs. It had no limit but the last fifth of the run's time: one random study had its agreement at 203 s,
and published the same one at 720 s. And it was tried on any loss, also that of whole units: of 20 reliefs in random studies, two narrowed the gap by more than a tenth. Now it needs an area that confirmed at over four typical prices from the converged ones,
is not tried if the run has a better agreement, and outlasts the time for improving only once, by two slow calls and a few rounds. `test_a_relief_that_drags_on_does_not_hold_back_the_agreement` and
`TestWithNoTimeForImprovingALossFromWholeUnitsDoesNotDelayTheFirstAgreement` both failed first.

**Cost.** An agreement with such a strain is published up to about 100 s later at 40 s a call, even with `--improve-for 0s`. This is the one exception to that option's promise. We tried to do without it,
by relieving only within the time for improving. Six of eleven scarce studies were then 0.6 to 2.9% too dear, which is this bug, and the review's own script sets `--improve-for 1s`.

**What is left.** An agreement that comes with little more than a fifth of the run's time left is not relieved: `test_a_scarce_hour_is_met_cheaply_across_a_third_area` is 1.3% too dear, and is expected to fail. A slow area that plans again while the others fix their
units reports no marginal costs, so it refutes nothing: one variant of the tuning set is 4.4% too dear for that reason. The gap bound was true in every case that had one.

**A sixth reader** rehearsed seven scarce studies at three paces, with and without the fifth reader's limits on relief, and all 21 ended the same. But relief itself failed beside an engine with a large unit.
The flows had been moved to let that unit run, and stayed there when it was left off, so one area shed load to supply another that spilled wind. In the relief the engine began again at its soft premium, and tried the same unit again.
Now an engine that is not being relieved keeps the premium that it had reached. `test_no_load_is_shed_to_supply_an_area_that_spills_wind` was 128% too dear without that.
On the 400 random studies of H19's last table, which was measured before this repair, it made four runs cheaper by 0.9 to 76% of the optimum, made none dearer, and changed no refusal.
Of 74 scarce variants with an engine, it changed one, which went from the optimum to 0.35% above it.

Whole units can still make a first agreement far dearer than any scarce hour does, as they could at e861da4: [H19](h19-random-studies-that-are-refused.md#two-studies-that-became-worse) has the counts.
In `test_a_large_unit_is_not_kept_on_to_follow_a_slow_areas_plan` an engine runs a dear unit only to follow a slow area's plan, at a marginal cost too low to count as a strain. That test is expected to fail.

## Sparing in place of relief

Two things above no longer hold: relief does not outlast `--improve-for` (P76), and an agreement that is too late for relief is no longer dear for that reason. Nor does the review's script set that option, as we had thought.

To stop relief at the user's limit alone makes seven of twelve scarce studies 0.6 to 2.9% too dear. But a run knows beforehand that it will have no time for relief. `sparing.go` then keeps the dear agreement from being made:
the followers' premiums have a ceiling, and the slow area is asked for the rest. Its answer can refute the prices too, and shows the true price where a neighbour's shedding did not. With the default time, a run that
confirms in good time is as it was. An agreement whose last kilowatts are still open is now relieved before the default time ends the run.

These studies had no part in the tuning. Most have no time for improving, so the earlier method broke that option to relieve them. No result was invalid, and there was no false bound, false proof or crash.
In the random kinds, costs are compared in the runs that both published, and a run had 8 s of processor time.

| Studies | Runs | Refused | Unfinished | Over 0.5%, 5% and 25% too dear | Mean time |
|---|---|---|---|---|---|
| Scarce variants, at e8838a95 | 150 | 4 | 0 | 4, 0, 0 | 336 s |
| With sparing | 150 | 2 | 0 | 3, 0, 0 | 311 s |
| `slow`, seeds 47000 to 47059, at e8838a95 | 171 | 0 | 0 | 56, 19, 4 | 186 s |
| With sparing | 171 | 0 | 0 | 47, 12, 2 | 189 s |
| `slow-engines`, seeds 47000 to 47129, at e8838a95 | 358 | 9 | 4 | 81, 25, 10 | 307 s |
| With sparing | 361 | 9 | 3 | 73, 18, 6 | 308 s |
| `engines`, seeds 46000 to 46079, at e8838a95 | 216 | 0 | 9 | 34, 6, 0 | 29 s |
| With nearly all these changes | 214 | 0 | 10 | 35, 6, 0 | 33 s |

**Tests.** `TestWithNoTimeForImprovingAnAgreementThatStrainsAnAreaIsPublishedAtOnce`, `test_a_scarce_hour_is_met_cheaply_across_a_third_area` and a case of `test_a_scarce_hour_is_priced_within_twenty_calls` were expected failures, and now pass unchanged.
The scarce studies that had shown relief now show sparing, with the same limits, and two of those tests have gained cases with time for relief. `relief_test.go` has the limits of both.

**Cost.** A spared run has no agreement to fall back on while it makes its extra call, and cannot keep the cheaper of two, so single studies move both ways. If that call is overdue, the others follow the old plan after all.
The two scarce tests that were too late for relief now agree at 870 to 880 s, in the time that is kept for publishing. A price that is out by less than four usual prices refutes nothing: one variant had the cheapest schedule, and a price of 2,500 where 5,000 is right. That is [W35](w35-price-of-a-scarce-hour.md).
Sparing also made a small shortage beside a slow area fail its attempt just too late for a proof, so a hurried run now makes that one call too. `test_a_small_shortage_is_proved` showed it. Of 100 fresh shortages beside a slow area,
the same nine as before are refused only at their deadline.

**What failed.** Rounds under the ceiling counted as misses, so the pump began to jump, and one study was 23% too dear. To share the mismatch under the ceiling sent the flows to a tie's limit: 278% where it had been 10%.
To spare only in the first attempt let a side attempt publish the dear agreement. To value an unlimited tie by what it carries did not mend `test_a_large_unit_is_not_kept_on_to_follow_a_slow_areas_plan`.
There the unit's last MW costs under the least premium, so no ceiling keeps it off, and that test is still expected to fail.

**A second reader** of sparing rehearsed 100 more scarce variants. None was refused, and two were over 0.5% too dear where e8838a95 had three. But seven more had a wrong price, which is [W35](w35-price-of-a-scarce-hour.md).
The two tests that agree at 872 and 878 s run on the simulated clock alone. They are now cases of `test_these_runs_do_not_depend_on_the_speed_of_the_machine`, and kept their times and rounds with every cost moved by up to 1e-9 of itself.
The guards on `Run.Stuck` and `PinnedCalls` have gained tests, which fail without them. The changed tests keep their data and limits, but `test_a_relief_that_drags_on_does_not_hold_back_the_agreement` had come to test sparing alone,
and passed with relief's time limit taken out. It now has a case for each, with the same limit, and each fails without its own guard.

**One more attempt failed.** A spared follower's premium is never under one usual price, so we let the ceiling go down to a quarter of one, and to a twentieth. On 46 first runs of the kinds `slow` and `slow-engines`, from seed 83000 on,
15 were over 0.5% too dear and 8 over 5%. A quarter made that 16 and 8, and a twentieth 17 and 9. Each made one run cheaper and at least one dearer, and the same two were refused. Neither was kept.
What is left is the loss of whole units in a first agreement, and we know of no further small fix.

## Relief for a mild strain

In linear studies beside a slow area, the first agreement was often 1 to 5% of the value traded too dear. The slow area's plan lay a few MW past a step in a neighbour's costs, and relief
began only at four typical prices. It now begins at a tenth of one, in the first half of the run's time, unless it might outlast an explicit `--improve-for`. The loss must still be 1% of the value traded.

| First attempts on unseen seeds | Before | After |
|---|---|---|
| Of 66 tiny linear studies, too dear by over 0.5, 1 and 3% of the value traded | 12, 8, 4 | 7, 2, 0 |
| Their mean time | 99 s | 101 s |

A case of `test_the_first_attempt_reaches_the_optimum` shows it. Without the two limits of time, 281 of 2,200 modelled days with whole units became over 0.2% cheaper, and their mean times grew by 6 to 20%.
To plan again at a narrower gap mended none of ten dear studies, and to do so while the gap does not narrow mended one. A warm run, or one under a wider limit, can still be dearer than its target allows.

## Seed 90070: fourteen times the least cost

`make differential ARGS="--seeds 90070"` publishes 1,511,157 where 107,371 is the least, after 868 s and with `wide_gap` set. It sheds 467 MWh needlessly: a schedule without shedding costs 108,040.
The check does not count that as needless, because the optimum itself sheds 0.294 MWh. So its count of such studies can be too low.

Area a is an engine at 40 s a call. In period 4, its smaller unit and full ties leave it 0.294 MW short. Pricing takes 18 of its calls and 785 s, which leaves time for two more.
Asked to confirm an import of 100 MW from b in that period, it answers with an export of 98 MW, which needs its large unit. Why it moves so far was not traced.
Area b follows, but its remaining 61 MW are below its only unit's minimum of 120 MW. That unit stops for its minimum down time of three periods, and b sheds load in all three.
The engine's last call confirms those flows, and no time is left to better them. Nothing was changed.

Seed 90045 is feasible, at 23,422, but its first run was refused at its deadline, in round 900. It has lossy ties and shared limits, and no engine. It was not traced.

## Tests that no longer exist

- `TestWithNoTimeForImprovingALossFromWholeUnitsDoesNotDelayTheFirstAgreement` has given way to `TestWithNoTimeForImprovingOnlyReliefDelaysTheFirstAgreement`.
- `TestWithNoTimeForImprovingAnAgreementThatStrainsAnAreaIsPublishedAtOnce` was removed in e5ebefe1.
