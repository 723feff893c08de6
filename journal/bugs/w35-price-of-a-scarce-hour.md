# W35: a scarce hour was published at a fraction of its price

**State:** closed by [end prices](../end-prices.md), which replaced every fix below.

**How it showed.** A second reader of [sparing](w17-engines-stop-too-soon.md#sparing-in-place-of-relief) compared the published prices of 100 fresh scarce studies with the cost of the unit that
sets them. Schedules at the optimum had prices of 2,510 for 5,000, 83 for 300, and 52 for 5,000. Sparing had made that more frequent, but it was there before.

**Cause.** The stopping test values the few MW that are lacking at the present price, and passes while that price is still climbing. Only an agreement that is too dear refutes the prices.
If the right area supplies those MW in confirming, as sparing brings about, the schedule is cheap and nothing corrected its price.

**Fix.** `contradiction.go` looks at each zone of free ties in which pricing left a lack. If an area with a stand-in supplied it, at a marginal cost over a quarter above the price, and little else moved,
the price is published as unknown. At first a slow area's cost was published in its place, and the table is from then.

| 100 scarce studies | A price over 25% off | Unknown |
|---|---|---|
| At e8838a95 | 22 | 0 |
| With sparing | 29 | 0 |
| With the first form of this fix | 11 | 12 |

The rule was chosen on these studies. Every price that became unknown had been over 25% off.

**What failed.** To trust the marginal cost of any area left five wrong. But it changed a price in 3 of about 40 generated days, once from 64 to 1,546: an area that has fixed its units shows the cost of
what it left on, and published prices are those of the relaxation. A slow area's confirmed plan has whole units too, and the same later happened there, as is told below.
To correct after a surplus as well withheld five prices that were right. For holding the stopping test back, see [W41](w41-prices-near-a-step.md).

**Tests.** `test_a_price_that_a_slow_area_has_shown_to_be_too_low_is_not_published` and `test_a_price_that_an_engine_has_shown_to_be_too_low_is_not_published` fail without the fix.
The expected failure is named [below](#the-relaxed-call-and-steady-costs).

**Cost.** No round or call, and no schedule changes. Some prices beside slow areas and engines are unknown, and so is the income that rests on them.

**A second reader** judged that first form on fresh studies, by logging each price that it replaced.

| Studies, each with a slow area or an engine unless it is a scarce one | Outcome |
|---|---|
| 100 scarce ones | 24 had a price over 25% off. Of those, 6 became right, 12 became unknown, and 6 stayed wrong. No right price changed. |
| 233 with large steps in their costs, half with whole units; 17 were cut short | In one, a right price of 49 became 256. In ten, all beside an engine, prices became unknown: in four of those, some had been right. |
| Two generated days of full size, and 14 small ones | No price changed. |

The 256 was the cost of a slow area that had left off a unit of 49, which the relaxation would run in part. Nothing that crosses the border tells that from a scarce hour, so no such cost is published any more.
That makes the 6 unknown too. `test_the_cost_of_a_slow_area_that_has_left_a_cheaper_unit_off_is_not_published` had 300 for 60. The test that asked for the slow area's cost now accepts that or an unknown price, and nothing else.

On a real cluster, whose gateways and workers were those of 5489f1a, the next run on the same data published 55 for 300 again. It had kept the flows, so nobody was asked to supply the lacking MW.
The warm start now has the costs that were shown (`ShownCosts`, a field that earlier builds ignore). A run that keeps the flows publishes such a price as unknown, until its pricing comes near that cost or closes the lack.
So a price that has become right, because the dear unit has become cheap, can be unknown too until the flows move.
`test_runs_that_keep_the_flows_do_not_return_to_a_contradicted_price` and `contradiction_test.go` fail without this.

One more attempt at the rest failed. It also doubted a price where a quick area supplied just the lacking MW, beside a slow one. That withheld three of the six wrong prices, but also right ones in about one in seven studies with whole units.
A sound fix needs one more relaxed call at the agreed flows.
On real clusters, two runs beside a slow area lost their leader while confirming, one of them with the gateways of 5489f1a. Both committed valid schedules at the right price.

**A third reader** finds the changed test **less strict** than the one that it replaced, which came with the first form of this fix. That one demanded the true price in two studies, and was not wrong: the system now gives less.
The change is accepted as a cost of the fix, since the rule that gave those prices also gave 256 for 49. The test still shows the bug, for both its cases failed with the correction taken out. But it passed with every price made unknown.
Two others then failed, `test_a_price_that_an_engine_has_shown_to_be_too_low_is_not_published` and `test_runs_that_keep_the_flows_do_not_return_to_a_contradicted_price`, and neither has three areas. No test now asks for the true price in those two studies.

That reader only read the code of `ShownCosts`, and found no way to a wrong number or a crash in it. The doubt is forgotten if an earlier build commits a version in between. It can also spread: a roll copies it
to the new periods that take after a doubted one, and so does `Backfill` from a warm start that lacks the field. That can only make a price of kept flows unknown.

## Quick areas, and full ties

**A fourth reader** attacked `ShownCosts` and the rule around it. The field stays in the coordinator's own records, survives a checkpoint and a cold start, and every tie has it or none does. But the rule had a hole.
The price of a full tie is halfway between those of its ends, so a contradicted price was still published there: 31 for 155. Every tie of such a zone now has an unknown price, and a full one an unknown spread too.
`test_a_contradicted_price_is_not_published_as_one_end_of_a_full_tie` failed first.

That reader agrees that the changed test is less strict than the one that it replaced, and that a true price cannot be demanded of this rule. It now also demands that the ordinary hours have prices,
so it no longer passes with every price unknown. The other changes to tests in those commits keep their data and limits.

**The fix now covers quick areas.** The earlier attempts could not tell a scarce hour from a unit that had been left off. Pricing's last two answers can. If every quick area of the zone kept its net export
while its price moved, none of them set that price. A quick area's cost then counts as a slow area's does. It also counts if [sharpening](w41-prices-near-a-step.md) took the price over a quarter higher without coming to rest.
A period that did become sharp is never doubted. To ask for a rising price, and not just a moving one, caught only two of nine wrong prices, since an area's own price wavers while the market's climbs.

The table has studies that had no part in choosing the rule, judged against a central linear programme. It includes the sharpening of dear rounds, which came with this change. No run was refused.

| 60 studies of each kind, before and after | A price over 25% off | A price over 5% off | Some price unknown | A right price became unknown |
|---|---|---|---|---|
| Scarce, with quick areas, a slow one or an engine | 24, 0 | 33, 8 | 5, 27 | 0 |
| Whole units and large steps, in the same mixes | 0, 0 | 10, 6 | 3, 4 | 1 |
| Rings with calls of 2 s | 0, 0 | 9, 0 | 0, 0 | 0 |

**Tests.** `test_a_price_that_a_quick_area_has_shown_to_be_too_low_is_not_published` and `test_a_price_that_sharpening_has_left_far_behind_is_not_published` fail without the fix. The first has the study of the
former expected failure, which had 289 for 1,000, and accepts an unknown price as the other tests do. The expected failure has a new study, in which 214 is published for 300 beside a slow area, and it would accept an unknown price too.

**A fifth reader** took out each part of the fix in turn. No test failed without the rule on steps, since sharpening cast doubt on the same prices. `test_a_price_that_left_every_area_at_a_step_is_not_published` now does, with 289 for 1,000.
To accept an unknown price is less strict than the former expected failure was, so that is back, as `test_rounds_of_two_seconds_find_the_price_of_a_scarce_hour`. With calls of 0.1 s the true price is found, and a test demands it.

**Cost.** The rule takes no round or call. In the studies that it was chosen on, it withheld a right price in 2 of 120 with whole units, and in 2 of 150 rings.

**What is left.** Before the rule on sharpening was added, 6 of another 80 scarce studies had a price over 25% off. Two were of the kind that this rule is for. One is the expected failure, and in three an engine's price was 27 to 69% too high.
Two earlier studies beside a slow area had 330 and 562 for 5,000. To doubt more prices has withheld right ones each time that it was tried. What remains is a relaxed call at the agreed flows, which would be a new stage after the agreement,
would outlast `--improve-for`, and cannot be put to an engine. The next section weighs it.

## The relaxed call, and steady costs

The relaxed call was not built, but emulated in its best case: each area's exact relaxed marginal costs were worked out from its data, at the flows of a recorded run.
There were 281 scarce studies and 213 with whole units and large steps, four in five of them beside a slow area or an engine. The table counts studies, by the prices of their free ties.
A price is wrong if it is over 25% from that of a central linear programme, and right within 10%. No engine is given the call.

| A price is withheld if it is over a quarter from | Scarce: wrong | Right, but withheld | Whole units: wrong | Right, but withheld |
|---|---|---|---|---|
| Only what the earlier rules show | 4 | | 39 | |
| Any area's relaxed cost at the agreed flows | 1 | 12 | 31 | 39 |
| Those costs, if all the areas agree on the direction | 2 | 0 | 35 | 0 |
| The same at pricing's last targets | 1 | 0 | 35 | 0 |
| Any area's cost in pricing's last answer | 0 | 12 | 36 | 1 |
| An exporter's steady cost | 1 | 0 | 39 | 0 |

The plain call fails, since the agreed flows are often on the other side of a step from the relaxation's.

**Fix.** The last row takes no call, and is now the rule. A cost is steady if the area gave it in pricing's last answer, and within 2% again in confirming. It counts in either direction, in a zone that pricing left out of balance.
Runs that keep the flows inherit that doubt, so they now also keep one while the zone has a surplus, or their price is far above the cost.

At first an importer's steady cost counted too. On 206 fresh scarce studies that withheld both wrong prices, but also four right ones, each beside a slow area that planned to export too much.
The final rule withholds those two and none of the four. On another 124 scarce studies and 67 with whole units it withheld nothing new: no scarce one had a wrong price, and one of the others kept its own.
None of these runs was refused. The first, wider form withheld no price in 36 small generated days, of which a third had a slow area and a third an engine. No day of full size was run.

**Tests.** `test_a_scarce_hour_that_a_quick_area_supplies_is_published_at_its_cost`, which was the expected failure, and `test_a_price_far_above_an_engines_steady_cost_is_not_published` fail without the fix.

**Cost.** No round, call or field, and no schedule changes. A few more prices are unknown.

**What is left.** `test_a_scarce_hour_that_a_slow_area_oversupplies_is_published_at_its_cost` has 481 for 1,000, and is expected to fail. The two earlier studies with 330 and 562 for 5,000 were not run again.
With whole units and large steps, a price was wrong in 33 of 89 studies beside an engine, in 6 of 77 beside a slow area, and in none of 47 with quick areas alone. An engine has no relaxation to ask.
The call at pricing's last targets, on which all areas must agree, would withhold that 481 and mend 4 of those 39. It withheld no right price in the emulation. It has [since been built](#the-check-of-prices).

## A second reading of steady costs

The rule stands. It only makes prices unknown, and the reading found no wrong price and no panic that it had caused. All runs were rehearsals without time for improving.

| What was run | What it showed |
|---|---|
| The main job at full size, cold and then from period 12, with and without a slow area | No price was unknown, as at aebb2a37. |
| The same with a slow area, on a solar day and on one with negative prices | No price was unknown. In the cold run of the latter, 179 of 1,440 were about zero or less. |
| 67 small generated days of seven kinds, each cold and then from period 6, a third beside a slow area and a third beside an engine | Three days had more unknown prices than without the rule, all among the 23 beside an engine: see below. |
| Two scarce studies with an unknown price, each run again unchanged and after six different changes | One right price was withheld that had been published: see below. Where the hour was no longer scarce, its price was known again. |
| Four scarce studies, restored from a checkpoint once they had agreed | The scarce hour had the same price, or was unknown as before. No cluster was run. |

**Further cost.** Every case was beside an engine. On a day with a priced shortage, an engine's steady cost of 74.5 withheld a price of 104.1, for which quick areas found 104.2. So an engine's cost can be steady and yet mislead.
The intraday run kept that doubt, and also one of an earlier rule, about a right price of 47.8. It used to publish both.
On a scarce day 125.2 was withheld, where quick areas found 118.5, and on a solar day -48.5, where they found -34.5. So two of those three prices were right within 10%.
In one scarce study the dear unit's cost was tripled to 300, and the inherited cost of 100 withheld a price of 313.
The rule was not narrowed, since an unknown price is the lesser harm.

**Tests.** The two tests above, and the new row of the test of kept flows, were seen to fail without the rule. `TestOnlyAnExportersSteadyCostInAZoneOutOfBalanceCastsDoubt` now tests each of its conditions, and negative costs. It too fails without it.

## The check of prices

The relaxed call at pricing's last targets is now built, in `pricecheck.go`. Those targets balance, so a zone's true price lies between its areas' relaxed costs there. If all of these are over a quarter
from the published price on the same side, it is unknown, and runs that keep the flows inherit that doubt. The call is an ordinary `PriceTask` under stiff weights, so nothing of a new kind leaves an area.
It comes after the last agreement, and the run ignores an answer that fails or is late. The quick areas are asked first, and the slow one only if they leave a price in doubt.

The earlier studies had not been kept, so new ones were drawn to the same descriptions. Each had one area at 40 s a call and the others at 2 s, and was rehearsed with and without the check.
None had a limit on improving from the user. One in five had the default time for it, and the others stopped at their first agreement or its relief. A price is wrong if it is over 25% from the range of an independent central linear programme.
That programme's relaxation of awkward units need not be the areas' own, so the last row may overstate the bug. Another 17 studies reached a limit of processor time, and are left out.

| Studies that had no part in choosing the rule | A wrong price, before and after | A price within 10% was withheld | Only one more round, of 2 s | A slow call too, 42 s in all |
|---|---|---|---|---|
| 100 scarce ones | 0, 0 | 0 | 61 | 2 |
| 96 with whole units and large steps | 2, 1 | 0 | 64 | 19 |
| 88 random ones of every sort | 26, 25 | 0 | 40 | 5 |

So **the gain is small.** In all 284 the areas were sent the same tasks until the agreement, and the flows, plans and bounds were the same. One was refused, with and without the check.
One of the two studies that were mended also lost prices that were 13 and 16% off. In one of the studies that the rule was chosen on, a full tie lost a price that was 7% off, because that of its end was wrong.
An ordinary and a solar day of full size each took 2 s longer, and no price became unknown. The solar day's intraday run kept its flows, and made no check.
On a real cluster, the leaders of the coordinator and of the slow area's gateway were both killed during the slow call. The run committed a valid schedule.

**Tests.** `test_a_price_that_every_areas_relaxed_cost_contradicts_is_not_published` has 481 for 1,000 without the check. `pricecheck_test.go` covers the rule, checkpoints, and areas that fail or hang.

**Cost.** The round and the call in the table, for which the agreement waits. An earlier build cannot read a checkpoint that was written during the check, and negotiates that run again.

**What failed.** These were tried on 156 other studies, in which every area that has a relaxation was asked.

- To let the other areas speak for an engine was tried on 41 studies with whole units, of which 13 had a wrong price. It withheld a wrong price in 2, and a right one in 4. To take the engine's last answer for its cost withheld none.
- To ask for a quarter from only one area, and 10% from the others, caught no more, and withheld a right price in 2 studies. With 2% it caught one more, and withheld a right price in 18.
- To let the check outlast `--improve-for` withholds the 481 of the expected failure, for one more slow call. But past that limit a run with an agreement calls nobody, and three tests in `relief_test.go` hold it to that.

**What is left.** Most wrong prices beside a slow area, and all that the earlier rules miss beside an engine. Where the areas' costs lie on both sides of a price, only more pricing could tell whether it is right, and that takes slow calls which a run cannot spare.
A run that is late or past `--improve-for` is not checked, so `test_a_scarce_hour_that_a_slow_area_oversupplies_is_published_at_its_cost`, which has no time for improving, is still expected to fail. We know of no other fix to try.

**A second reader** found no run that the check cost its schedule. On real clusters with one replica in each group, one study was disturbed during the slow call, once in each way: that area's worker was paused, or killed in a timetable's run
and in one that allowed holding; every node was killed and restarted; the area's file was revised; another run overtook it. Each committed with the gap bound of an undisturbed run, at most 12 s later. A cancelled run was refused, and the next one committed.
A coordinator of 5489f1a that took over negotiated again, and committed after 183 s instead of 104, or after 165 with a deadline of 200. Taking over just before the check, it needed 94. So a roll-back at that moment could cost a tighter run its deadline.
In 156 rehearsals, half with model files and half with the `plain` solver, no solver failed under the stiff weights, and the flows, plans and bounds were the same with and without the check. Two were refused either way.
Studies with a wrong price fell from 14 to 11, and no price within 10% was withheld. The changed test has its old data and demands, and a reading of the tests with slow areas or counts of calls found none that the check could make unsteady.
Only an `--improve-for` that somebody has set ends the check: it can outlast the default time for improving. A lost state was not tried on a cluster.

## Tests that no longer exist

- `test_a_scarce_hour_that_a_slow_area_oversupplies_is_published_at_its_cost` has given way to `test_a_scarce_hour_that_a_slow_area_oversupplies_shows_what_that_wastes`.
- `TestOnlyAnExportersSteadyCostInAZoneOutOfBalanceCastsDoubt`, `test_a_contradicted_price_is_not_published_as_one_end_of_a_full_tie`, `test_a_price_far_above_an_engines_steady_cost_is_not_published`, `test_a_price_that_a_quick_area_has_shown_to_be_too_low_is_not_published`, `test_a_price_that_a_slow_area_has_shown_to_be_too_low_is_not_published`, `test_a_price_that_an_engine_has_shown_to_be_too_low_is_not_published`, `test_a_price_that_every_areas_relaxed_cost_contradicts_is_not_published`, `test_a_price_that_left_every_area_at_a_step_is_not_published`, `test_a_price_that_sharpening_has_left_far_behind_is_not_published`, `test_a_scarce_hour_that_a_quick_area_supplies_is_published_at_its_cost`, `test_rounds_of_two_seconds_find_the_price_of_a_scarce_hour`, `test_runs_that_keep_the_flows_do_not_return_to_a_contradicted_price`, `test_the_cost_of_a_slow_area_that_has_left_a_cheaper_unit_off_is_not_published`, `contradiction_test.go` and `pricecheck_test.go` were removed in 8229c047, with [end prices](../end-prices.md).
