# W5: a run that kept its flows published the old price

**State:** fixed.

**How it showed.** With ends at 10 and 500, an intraday run published 29.5, and exports and gains followed it.

**Cause.** The published price was the one that proved the bound. On a full tie any price between those of its ends does that, so
the inherited one passed. Even a run that priced again published a damped price there, since its test passes at once.

**Fix.** `prices.go` works out the published prices apart from the proof. On a full tie, and on any tie of a run that ends on inherited
prices, they are the mean of what the two ends last quoted on today's data. A slow area with a full tie now answers a round of pricing
with its old plan. If it is only asked to confirm, the marginal costs of that plan count on its full ties.
An engine's price is taken before it is tempered.

**Tests.** `TestAFullTieIsPublishedAtTodaysPrices`, with and without a slow area and a fallen plan, and `TestAnEnginesPriceOnAFullTieIsNotTempered`.

**Cost.** The `keep` call of a slow area with a full tie solves its relaxation too. Prices can change a little between two versions of the same data.
An operator's own solver that returns no prices is known only to the width of its bid steps.

**A second reader** rehearsed 35 intraday runs, in which either end's price rose or fell, on a full tie and on a free one, with either area slow or an engine. Every published price was right.

**A third reader** found the bug still there with an operator's own solver: 26.75 was published for 255. Its price is inferred from the slope of the terms, which at a limit only repeats the inherited price.
In its `keep` call such an area now gets two more relaxed requests, which offer the last half MW in steps of rising rent (`rents.py`). They have as many steps as any other, since a solver may keep its model. That run now publishes 256.
`test_a_full_tie_that_is_kept_has_todays_price` failed before. The cost is those two solves in each intraday run, if a tie is at its limit.

**Runs that price.** These still inferred the price, so a first run published 36 for 25. It was 46 on a tie that its ramp held, and 225 on a closed one.
Engines that take bids and give no prices had the same fault: 205 for 255. The price is now measured in the stopping test, and not in every round.

- A solver that can be relaxed gets the requests of `rents.py`, which now also cover ramps and closed ties.
- An engine gets two calls with fine steps around its last plan (`probing.py`). The second must bear out the first. If it does not, as where the
  engine can move neither way, the price of its terms stands, which is then one of a range of possible prices.
- Two more calls to a slow engine could cost a run its deadline. If it gives no prices, those of its held ties are published as unknown.

`test_a_full_tie_of_a_first_run_is_priced_halfway` failed before in all four cases. See also `test_a_full_tie_between_engines_without_prices_is_priced_halfway`
and `test_a_full_tie_to_a_slow_engine_without_prices_has_no_price`.

A solver that gave up on one of these requests, in a first run or in a kept one, left the price with its rent: 33.5 for 30. It is now asked again, and after a second
failure the price is unknown (`test_a_solver_that_fails_to_show_its_rent_leaves_no_false_price`). We rehearsed 144 first and intraday runs of two areas, with a full,
a ramping or a closed tie, and a built-in, relaxable or bidding solver at either end, quick or slow. Every price was within 6%, but for the unknown ones of a slow engine without prices.

**Their cost.** Where a tie is held, each stopping test takes three to six more relaxed solves of an own solver, or two more calls of a quick engine without prices.
The income of an area whose price is unknown is unknown too. `BoundTask.terms` and `Answer.no_prices` cross the border. All this holds once the coordinator,
the gateway and its workers are upgraded.

**A fourth reader** charged the rehearsal's clock for each solve, where its floors count a whole call as one, and found three faults. Each has a test that failed before.

- With one slow own solver, 12 was published for 30, and then 11 for 255. Both ends answered at the limit, but pricing ended with the market's flow just inside it, so the tie counted as free.
  It is now full if both ends' answers are, or the flows that are kept (`test_a_full_tie_to_a_slow_own_solver_is_priced_halfway`).
- With two solvers of 40 s, the further solves had a run refused at deadlines of 350 and 400 s that e861da4 met. They are now made only if they fit in a third of the spare time, or half of it when flows are kept,
  and otherwise the price is unknown (`test_finding_a_price_does_not_cost_a_run_its_deadline`). So is that of an own solver that is only asked to confirm. Over 51 combinations of pace and deadline, no run is now refused that e861da4 committed.
- An engine of whole MW kept its old price, 29 for 255. That is now unknown (`test_an_engine_of_whole_mw_is_not_given_a_price_that_it_has_not_shown`).

The costs are three more solves of a slow own solver where there is time, 289 s for 169 s, and an unknown price where there is not. `KeepTask.hurried` enters an area.
An intraday run's first round is asked before the run knows its deadline, so areas that are all equally slow always make those solves there, as at e861da4.

The same reader followed an unknown price through a real cluster. Result files have no prices, and `tieline check` passed. The export has `nan`, as documented, and reports have `null` or "unknown".
Two intraday runs followed, one after a restart. The warm start holds only the prices of the bound, which are always known. The page, restores and peers of protocol 3 were only read: they already meet such prices in a kept past.
The former expected failure is as strict as before, with three more cases.

**Unknown prices** were then tried on a cluster, with an engine of whole MW. The result's files have no prices, `report --json` gave `null`, and the exports were the same after archiving and a restore.
The page, when it was given such prices, showed a dash.

## Tests that no longer exist

- `test_a_solver_that_fails_to_show_its_rent_leaves_no_false_price` has given way to `test_a_solver_that_fails_to_show_its_price_leaves_no_false_price`.
- `TestAFullTieIsPublishedAtTodaysPrices`, `TestAnEnginesPriceOnAFullTieIsNotTempered` and `test_a_full_tie_to_a_slow_engine_without_prices_has_no_price` were removed in 8229c047, with [end prices](../end-prices.md).
