# Each area states its own prices

**Problem.** The published price was the multiplier at which pricing stopped. That test is in money, so it passes while an area waits
at a step in its costs ([W41](bugs/w41-prices-near-a-step.md)), or while a scarce hour's price is still climbing
([W35](bugs/w35-price-of-a-scarce-hour.md)). The price was then nobody's marginal cost. Three patches followed: up to 30 rounds of
sharpening, rules that withheld a contradicted price, and a late check. Two more searched for an own solver's price on a full tie.
Beside a slow area, a quarter of tiny studies still had a price that was over 25% off.

**Cause.** The multiplier belongs to a relaxation, at flows that nobody publishes. No test on it can make it a fact about the schedule.

**Decision.** An end price is now a marginal cost of the area's own published plan, with the commitment fixed, within 1 MW.
The area finds it, so it is right whatever the coordinator has done. The coordinator only proposes where in its range each area should
answer. [The method](../docs/method.md#6-appraise) has the rule. It changes what a price means: a free tie's ends can differ, and
start-up and no-load costs are no longer in it.

## Other designs

An earlier trial on finished results rejected these. They were not built into the product.

| Design | Why it lost |
|---|---|
| A certified bracket for the old price | Over 25% wide for 28% of free prices, and engines have no relaxation. |
| Pricing on after the version | A median of 20 calls to a slow area. |
| Rounds at fixed commitment until the ends agree | A median of 10 rounds, or 25 beside a slow area. A quarter of runs passed 100. |
| Areas send ranges, and the coordinator picks | The picks were not marginal costs together, in 8 runs. |

## Results

Fresh seeds of the small awkward studies, each with a cold run and up to two intraday ones, about 15% of them with improving. A checker that
shares no code with the product judged every price at 1%. Of 566 runs, 545 published: 263 from a later period, and 186 on kept flows.

| | Runs | Right | Wrong | Unknown | Free ties with ends over 25% apart | Rounds of appraisal |
|---|---|---|---|---|---|---|
| Quick areas, with ramps, networks or reactances | 411 | 6,150 | 0 | 16 | 12% | 1.8 |
| One area at 40 s a call | 42 | 259 | 0 | 0 | 7% | 1.2 |
| Engines | 50 | 467 | 0 | 0 | 11% | 2.0 |
| Engines, and an area at 40 s | 42 | 522 | 0 | 0 | 20% | 1.2 |

The 16 are one run with market flows. The rehearsal silenced its areas at a limit of 8 s of processor time, between the agreement and the appraisal.
With a higher limit all were right. An earlier sweep of 452 runs had no wrong or unknown price. Held areas, rolls, outages, what-ifs and restores are judged in the random chains.

That sweep ran at dfb565a5.

| Other runs | Commit | Result |
|---|---|---|
| 39 seeds of all kinds, as the first trial | Before 8229c047 | No wrong price. One silenced run had unknown ones. Kept plans have since been appraised in their own call. |
| 452 small runs | Between 8229c047 and f093fa31 | All right. |
| The simulator | f093fa31 | Seven tests failed. Its audit took a neighbour's new end price for a change to a held tie. It now compares the flows and the held area's own ends. |
| 4 random chains with failing leaders, 41 runs | dfb565a5 | All right. |
| 24 random chains, 247 runs, with 7 holds and 8 restores | 656c8161 | All right. |
| A real cluster of four networks in quarter-hours, one at 7 s a call and one integer-only: cold, intraday, a what-if and a hold | 656c8161 | All 190 right. |

At full size, in rehearsals of one run each on a busy machine. The seconds are too noisy to compare, except where floors decide them.

| Study | Rounds before | After | Seconds before | After | Processor seconds before | After | Change in cost |
|---|---|---|---|---|---|---|---|
| Seed 71 | 55 | 24 | 5.5 | 4.3 | 31 | 24 | +0.0006% |
| The same, intraday | 44 | 19 | 2.1 | 2.0 | 15 | 13 | +0.0009% |
| The same, flows kept | **1** | **4** | 0.5 | 1.0 | 4 | 7 | +0.006% |
| Seed 72 | 56 | 28 | 5.5 | 6.4 | 30 | 30 | +0.0002% |
| Seed 73 | 49 | 24 | 8.6 | 3.5 | 33 | 22 | +0.0001% |
| Seed 73, a slow engine | 22 | 25 | **120** | **126** | 28 | 21 | −0.0003% |
| A scarce day, a slow area | 23 | 26 | **123** | **129** | 31 | 28 | 0 |

All 9,240 prices of those runs are right, and so are the 1,440 of a day of quarter-hours with shedding. The slow area had two calls before and after. The other areas take 2 s a call there,
so their three rounds add 6 s. On free ties, 65 to 94% of prices are agreed, and up to 2% have ends over 25% apart. Border prices moved by a median of 0.1 to 0.5%, but 3 to 18% of them moved by over 5%.
An area's first appraisal takes 0.1 to 0.8 s, most of it for a model without the ties' limits, and a later one 0.02 s. With 600 buses in each of three areas, the first round took 2.1 s in all.

Sharpening also moved the start of the later stages, so deleting it changes schedules. Of 150 small cold studies on unseen seeds, the same 138 published without it, most of them with no improving.
Five became dearer by over 0.5%, and **one by 23%**. Seven became cheaper, by up to 10%. The mean change was +0.07%.

The method went from 9,717 lines to 9,282.

## What went wrong on the way

- **Tiny studies hid a solver's tolerance.** The column solver stops within 1e-7 of an area's whole cost, which at full size is more than a price that is 10% off loses on half a MW.
  After 452 small runs without a fault, 6 of 12,120 full-size prices were wrong, the two that we examined by 1.6%. A solve whose duals are published now goes on until no unit can gain.
- **A ladder spaced around the proposal** read 8.2 for a cost of 10, when 255 was proposed. Its rungs are now spaced by their own price, with more near the proposal and near the last reading.
- **Appraising a slow own solver in every call** cost two test runs their deadline, since it takes three solves. It is now done only if one of the solver's solves has taken under 2 s.
  Otherwise that area gets one call at the end, if there is time. That is a slow call more, where the old design took three solves in each stopping test with a full tie.
- **A first check in `conform` proposed the typical price,** which is often the engine's own cost, and so passed an engine that ignores narrow steps.
- **Prices kept by the coordinator alone** made a gateway's schedule differ from the coordinator's, and were lost in a restore. They now travel inside each tie's flow, under the certificate.
  That makes a schedule about three times as large.

## Choices and limits

- A transit is refused in a period in which the slow area's end prices differ between its ties. Its dispatch would no longer be the best for the new flows.
- A kept plan of an integer-only area has been seen by no call on today's data. With a pglib-uc file, the built-in solver prices it, as it already proves that area's shortages. That holds for the
  `--bids-only` stand-in too, whose new plans are priced through its bids alone.
- An area that falls silent after the agreement has the duals of its plan published. They are right, but at a step they can be far from its neighbours'. With market flows, or an own solver, there are none, and its prices are unknown.
- Where ends differ on a free tie, the flows are not the best for the commitments. That is W17, which this only makes visible. A scarce hour that a slow area oversupplies can have 1,000 at one end and 51 at the other.
- `check --prices` solves a plain linear programme for each area, which took 34 s at full size. So it is not the default.

## A second reader

On real clusters of three small areas in quarter-hours, the independent checker found all 876 prices of 21 versions right, and none unknown. The runs were cold, intraday, kept and rolled. They had an integer-only area,
one at 3 s a call, a tie on outage, shedding, holds, and a worker or a leader killed during a run of three rounds. The nodes, the CSV and the Python client had the figures of `schedule.json`. A price of zero can be printed as `-0.0`.

| Changed test | Verdict |
|---|---|
| Held areas, in the simulator and on a cluster | As strict for what a hold promises. The cluster's test now judges the prices too. |
| NaN in `end_prices`, the list of fields that cross a border, and the two new checks of leaks | As strict. |
| Counts of rounds that leave out the appraisal | As strict for the negotiation. The appraisal has tests of its own limit. |
| Requests within the accepted limits | Weaker by the stated 1 MW. The half for engines had no successor, and is now `test_an_engine_is_offered_at_most_a_mw_beyond_a_full_tie`. |

**A PyPSA area's price was sometimes unknown,** which failed `test_a_day_of_runs_matches_pypsas_central_solve` once in two runs. Its store and lines couple its prices. The search went on narrowing the steps of a price that it had found,
so the next move of another pushed that one outside them, and they lost each other in turn until the twelfth request. A price that is found now keeps 1% of room on each side. On that study, searches with an unknown price
fell from 47 of 300 to none, and none took over 6 requests. Room of 2 or 5% did as well. On four unseen seeds they fell from 13 of 120 to none.
