# W35: a scarce hour was published at a fraction of its price

**State:** partly fixed. It is left where the missing MW come from an area that is called in every round.

**How it showed.** A second reader of [sparing](bug-w17-engines-stop-too-soon.md#sparing-in-place-of-relief) compared the published prices of 100 fresh scarce studies with the cost of the unit that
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
To correct after a surplus as well withheld five prices that were right. For holding the stopping test back, see [W41](bug-w41-prices-near-a-step.md).

**Tests.** `test_a_price_that_a_slow_area_has_shown_to_be_too_low_is_not_published` and `test_a_price_that_an_engine_has_shown_to_be_too_low_is_not_published` fail without the fix.
`test_a_scarce_hour_that_a_quick_area_supplies_is_published_at_its_cost` is expected to fail.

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
