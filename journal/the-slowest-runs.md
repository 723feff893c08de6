# The slowest runs beside a slow area

## The problem

Beside one area of twelve at 40 s a call, runs took 135 s in the median and 452 s at worst. The targets are 110 and 240 s.

Figures are single rehearsals at the suite's full size, with one worker an area. A slow call takes 40 s, and any other 2 s. Seeds from 10000 were used for tuning.
Gaps are shares of the value traded. *Excess* is the cost over the cheapest run of that study that we have, and not over a proven optimum.

## Where the time went

With nobody slow, hard days take 70 to 100 s to a first agreement. So the least is about 80 s with one plan, and each further plan adds 50 s with its pricing. The machines wait nearly all that time.

| Seed | Before, s | Cause |
|---|---|---|
| 10000 | 145 | A second plan only narrowed a tangent's gap of 1.1%. It gained 0.007%. |
| 10006 | 283 | The plan passed its own test, and failed the areas' test four times, which counted its distance again under a tighter tolerance. That cost 40 s, and a third plan. |
| 10012 | 173 | Three plans. The stand-in's supply had no end in the scarce hour, so the second was made at too low a price. |
| 10004, 10010 | 433, 420 | The pump lost 0.15 to 0.35% of the cost. Moves then took 170 to 210 s to win that back, mostly by repricing an unrest of a hundredth of the stake. |
| Any engine | 40 more | One call served only to estimate a bound that it cannot prove. |

## What each change gained

| Change | Gain by itself | Price |
|---|---|---|
| A plan's distance is tested once | 10006: 40 s | None seen |
| A slow area's own part of the gap is excused up to 2%, for 0.5 to 0.8% | 10000: 145 to 97 s | 0.007% there. The proven gap is wider, though 16 of 20 unseen runs are flagged `wide_gap` both before and after. |
| Pricing in the band from the first plan | Six scarce days: mean 149 to 133 s, worst 209 to 163 s, and no third plan | 0.011% in the mean |
| A band is believed only within 20 times its plan's prices | In a small solar study the band had driven a price to 275,000 typical ones. A factor of 8 cost full-size scarce days up to 0.03%. | |
| A large engine's band estimates its bound | Ordinary and mild days: 122 to 138 s became 80 to 94 s, and updates of 112 to 122 s became 70 to 82 s. About 4 s of that were an earlier end of pricing, which was not kept. | The estimate knows no other commitment. So areas of under 200 units still make the call. |
| Moves reprice only while the unrest matters | Five hard days: 0 to 55 s | Up to 0.056% |
| Walls close a spike beside a slow area | Five such days: 30 to 55 s sooner. Four were 0.05 to 0.08% cheaper, and one 0.02% dearer. | On four calm days walls were 0.03 to 0.1% dearer than the pump, so those keep it. |
| Half the patience | Fourteen small studies, six of them RTS-GMLC: 23% less time | At most 0.014%. A quarter of it lost 0.77% in one. |

The stopping test's tolerances are still at most four times their base. The distance of a plan is now tested by itself, and is no longer added to the other areas' residuals.

## Unseen seeds

| Case | Seeds | Median; worst, s | Excess |
|---|---|---|---|
| One slow area, three kinds of day, before | 20600 to 20619 | 121; 297 | Mean 0.013%, worst 0.068% |
| The same, now | | **92; 205** | Mean 0.008%, worst 0.095% |
| One engine without a twin | 20630 to 20635 | 142; 168. Updates 66 to 92. | At most 0.069% over twins |
| Twelve engines with twins | 20630 to 20634 | 56; 94 | Proven within 0.06% |
| Three slow of 60, 48 hours, other calls at 0.5 s | 20700, 20701 | 94 and 95 | Proven within 0.08% |
| One slow area on a real cluster with one replica, a solar day | 20650 | 158, with two plans. Update 44. | |

An independent checker accepted all of the second, fourth, fifth and sixth rows. The validator accepted the rest. In the first two rows the excess is only that over the other row.
Seed 20603 has the 0.095%: it now stops at 99 s, where it searched until 175 s.

Half the patience was also tried on unseen studies. Four small ones cost the same, in 161 s for 257 s. Five more reached the rehearsal's limit of processor time. 
Of 14 lumpy ones over 12 periods, from seed 820000, thirteen cost the same, and one was 0.22% dearer. Ten more reached that limit. Of the fourteen, 5 with a slow area still search until 720 s.

## Consulting is deleted

It answered a move's rounds from a sketch of a slow area, and called the area at the end. We ran 96 lumpy studies from seed 810020 without it, each beside a slow area, an engine or a twin.
A quarter had 12 periods, which is too many for branch and price. Nine reached the limit of processor time, and 75 came within 0.3% of the central optimum.
The other twelve were run with it too. Eleven ended the same, and one was 0.49% too dear in place of 0.54%. Nine studies of 5 to 40 units an area were the same to the second.
All these had one worker an area, and none had reactances.

**Scouting stays.** Without it, three of those twelve were worse: 195% too dear for 11%, 1.4% for 0.5%, and one did not end. Two were better: 30% for 59%, and 175% for a refusal.
Moves stay too, since they gain 0.8 to 0.9% on two days of RTS-GMLC. Relief has [its own ablation](slow-areas-in-a-band.md#what-was-not-built-and-why), and trading was not tested again.

## What failed

- **Summing a period's ties before taking the size of the distance.** Power that only changes ties gains nothing from a price that rises on all, so that looked like the truer estimate. First plans then passed
  on scarce days, but their tangents left gaps of 40 to 80% of the cost. Two of four runs made four plans.
- **The widest tolerance for the flows after any plan.** It saved 4 to 6 s, and three runs were 0.006 to 0.045% dearer. It now applies only once the flows stall.
- **Ending a move's repricing at 3% of the stake.** Moves took 4 to 7 rounds and then closed badly. One day of RTS-GMLC missed a gain of 0.9%.

## What stands in the way

- **Solar 10004 still takes 277 s, and is 0.13% dearer than the best known.** It needs two plans and 37 rounds of pricing, and agrees at 205 s.
- **RTS-GMLC takes 30 s on a real cluster on two cores, and 4.1 s again unchanged,** against 15 s and 2 s. It took 38 s with the whole patience, at the same cost. Without reactances it takes 8.7 and 0.4 s. The two schedules are 0.033 and 0.008% dearer than those of 01ec76e4.
  Dives take 62% of the solvers' time, at 0.3 s a call, and repricing takes 0.03 s a call. So its time follows the number of attempts. On 6 July
  none of 22 gains anything, but on 27 January and 3 April the second gains 0.9 and 0.8%, from gaps of much the same width. The run on unchanged data is nearly all joint dispatch.
- **Proving a bound on a spare worker is not built.** It would arrive 42 s after pricing, and most runs end after 20 to 30 s. So it could only narrow the published gap, at the price of waiting for it.
- **Planning ahead is not built,** so an update takes one slow call, and 44 s. A plan and a bound are for one first open period, which an area does not know when its forecast is loaded. A bound from an earlier period
  would do only while the past stays as it was planned, and a measurement or an outage would make it false.
- **Twins keep a closing of their own.** The other asks areas to bid for changing their units, and each bid would be a full call to an engine.
- **Small areas beside a slow one can be refused,** as before. Solar seed 30002, of 5 to 40 units an area, takes nine plans and then 110 rounds without an agreement. So were lumpy seeds 810129 and 810145 over 12 periods.
  Seed 810115, with a twin, is published 59% too dear, with `wide_gap`.
