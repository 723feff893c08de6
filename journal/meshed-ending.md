# From prices to plans in large meshed grids

The descent's steps have since been replaced: see [what large meshed grids lost by rounding](rounding-at-the-equilibrium.md).

**The problem.** On `case20758_epigrids` (24 areas, 521 ties), fixing, settling and confirming took 76 s of a run of 136 s, and the joint dispatch 43 s.
On `case13659_pegase` with N-1 they took 52 s and 45 s of 124 s. Settling always ran to its limit of 30 rounds, and one area searched for a lacking unit in nearly every one.

All figures are single rehearsals on four cores of a shared machine. *Seconds* add up the slowest call of each round, so they leave out the service and the coordinator.
*Gaps* are against one bound for each study, so their differences are those of the costs. *Thin* studies have every sixth hour.
We tuned on the two grids above, and on `case9241_pegase`, `case10000_goc` and `case3022_goc`.

| Study | Before: seconds, rounds | After | Cost before | After |
|---|---|---|---|---|
| `case20758_epigrids` | 102 and 357, on a cluster | 37 and 323 | 55,777,376, by the dive | 55,718,065 |
| `case13659_pegase` with N-1 | 78 and 182 | 66 and 202 | 238,929,590 | 238,907,417 |
| Its update | 79 and 150, on a cluster | 45 and 183 | | |
| `case3022_goc`, with its search | 288 and 1,398, on a cluster | 141 and 1,509 | | 7,886,690, against a best known of 7,910,877 |

The later figures include the [quicker dispatch](bold-steps.md) in large areas. Between 0.1 and 2.8% of the prices were unknown.

## One stage for settling and prices: tried, and not kept

The joint dispatch and settling solve nearly the same linear programme. So we settled in the joint dispatch's windows, and let that go on from there after confirming.

| Thin study | Settling + joint dispatch before | In one | Gap before | In one |
|---|---|---|---|---|
| `case13659_pegase`, N-1 | 22 + 120 rounds | 60 + 120 | 41,100 | 37,700 |
| `case9241_pegase` | 19 + 90 | 60 + 80 | 27,600 | 26,500 |
| `case20758_epigrids` | 19 + 160 | 60 + 90 | 42,100 | 40,500 |

The two want opposite weights. Prices need soft ones, under which the flows still wandered by 5 to 40 MW after 60 rounds, for next to no money. Plans need stiff ones, under which the
multipliers are noise. Settling also leaves a margin on the lines, and may change a unit. So only the code is shared: `windows.go` now serves the joint dispatch and pricing.

## Firming

Little money is at stake after a few rounds of settling, so the weights of each open period now grow by half in a round. This one stage replaces the longer settling, and the descent's own ending
with its boxes round the ramps and its offers along a strain.

| Variant, after the same dive in `case13659_pegase` | Rounds | To | Gap |
|---|---|---|---|
| Before | 30 | 2 MW | 215,300 |
| Growth, and a search for a unit whenever a price is high | 18 | 1 MW | 252,400 |
| Growth up to ten times pricing's weights | 55 | 1 MW | 198,700 |
| Growth while no multiplier moves by over two typical prices, and a search after four stalled rounds | 46 | 0.1 MW | 242,800 |
| The same without any search | 54 | 0.1 MW | 207,600 |

- **A wrong guess:** that a period which stays 25 MW open at rising prices lacks a unit. It only had far to go, and the units that were started for it cost 35,000. So the coordinator now says when an area may search: after 8 stalled rounds, and then after 16, 32 and 64.
- A shortfall that the validator accepted had one area search in vain for 4 s in each of 75 rounds. Hence the same doubling pauses for shortfalls.
- From 1 MW, the pump once took over 23 rounds and 60 s on `case20758_epigrids`. From 0.1 MW, confirming takes one or two. The lines' margin fell from 1 MW to 0.2 MW with that.
- Asking again after plans had missed by 0.08 MW gave the same plans three times. Closing mends that in a round.
- **Small networks must not firm to the end.** Seed 7038 of `tests.differential.meshed` closed by shedding load, at 170 times the cost of the pump's first agreement. They go to closing from 1 MW, as before.
- Firming on the descent's tableaux took 3.7 s against 12 s on `case3022_goc`, but more rounds on `case20758_epigrids`. Exact calls then became three times as quick, so only they are kept.
  An attempt is now weighed against the best before it firms.

## Descents among hundreds of ties

A descent was limited to 80 ties, since the full matrices took one dense inverse for each period and step. They now come from the clearing's own factor, once in a run: 16 processor seconds for 521 ties
and 48 periods, on up to 24 cores. Such a grid takes six steps of four rounds.

| Gap | `case20758_epigrids` | Thin `case10000_goc` | Thin `case9241_pegase` |
|---|---|---|---|
| The dive | 185,800, in 70 s | 17,000 | 27,600 |
| Descent under each area's own weights | 155,800, in 22 s | 22,200 | 29,400 |
| Under the others' response | **1,002,300** | 16,200 | |
| Under their sum | 169,300* | 24,500 | 30,300 |
| The response and 15% of its own, and a lean that stays | 123,000* | 21,200 | 26,400 |
| The response, and a lean that stays | 387,200* | 16,400 | 26,400 |
| The response and 3% of its own | 152,600* | 16,300 | 26,400 |
| **The response and 5% of its own, and a lean that stays** | 134,400 | | |

\* The sum of the residuals before firming.

Each of 24 areas counts on the same flat directions of the others, so at low thresholds all their marginal units flap together. The window between that and too much caution is narrow, and is the weakest part of this.
On `case3022_goc`, in three areas, the 5% made the first agreement 1% dearer, so small grids do without. Without every area's consent a large grid still dives.

Nothing was tuned on these, which have March's load and other weather.

| Thin study | Ties | Dive: gap, and seconds to fix | Descent |
|---|---|---|---|
| `case5658_epigrids` | 167 | 14,236 and 1.8 | 9,569 and 0.7 |
| `case9591_goc` | 313 | 1,729 and 1.0 | 1,212 and 0.8 |

Two imports of `case2869_pegase` went through repeated failovers, and all their 1,086 prices were known and passed the central check. No larger grid's prices were checked.

An area now searches from its own latest answer, and not from its targets. That gave 1,171,000 against 1,186,000 on `case3022_goc`, which is within the noise of seeds.
`case13659_pegase` has areas that are too large for the tableaux. Its thin copy was dearer by a descent without the response: 53,800 against 41,100.

The central solver's best schedule for `case20758_epigrids` costs 55,795,956, and its bound is 55,608,565. Two runs of ours cost 55,726,159 and 55,718,065. So a proven gap of 0.25% there is mostly the bound's.

A search by descents now ends after 500 rounds without a gain, in place of 1,500, and the main branch no longer tries a dive meanwhile. On `case3022_goc` the last gain came at 69 s, and the search ended
at 120 s. Another run was still gaining 0.25% at 123 s, so the limit can cost that much. First agreements there varied by 1.3% between runs.

## Pricing that never ended (H1301)

Pricing has four rules that change weights after every answer, and none of them fades. In a tiny congested study they kept the answers swinging by 1 to 3 MW for ever.
With the weights changed only between windows of ten rounds, it ended in 140 rounds. Windows now take over after 60 rounds, which the public grids seldom reach.
H711's study is lost, so we cannot say whether it had this cause.

## The joint dispatch

Each cell is the share of the prices that are not yet known after 60 rounds, on the thin `case20758_epigrids`.

| Variant | Unknown |
|---|---|
| Before | 38% |
| Windows of five rounds | 65% |
| Going on by half of the last window's move; momentum in every round | 57%; 36% |
| Ties ten times softer, without ridges | 61% |
| Bolder weights; a step of 0.98 | 39%; 36% |
| Ridges throughout | 15% |
| **The same, going on from a window's last round and not its mean** | 13% |

Only the ridges help, so among many ties they now last 60 rounds. Once 97% of the prices are known there, one more window follows, and not a quarter as many rounds again.

**The rule for a known price cannot be loosened.** At round 90 of the whole study, 8 prices of 50,016 had kept within 1% for 20 rounds and were still over 4.5% from where they ended. With 2% there were 21.
Only the test that their periods are at rest holds those back.

## What stands in the way

- A run is 300 rounds or more, and each costs the service about 0.1 s at this size. The joint dispatch is the longest part, and neither extrapolation nor other weights shortened it. A faster method would need each area's binding rows.
- In `case13659_pegase`, the dive's last rung takes one area 15 s. Its update spends 14 s on holding the old flows in vain, since the estimate for that leaves out the market flows.
- One cold run of that grid on a cluster (`europe-n1`, seed 150104) took 123 s, of which 44 were 166 calls to confirm. A rehearsal of the same commit and seed confirmed in one round, so the cause is not known. The pump is still slow and erratic whenever firming leaves it work.
- An update repeats the descent, firming and the joint dispatch, so it saves only most of pricing. Stored multipliers would hardly help, since other units give other prices.
- Tiny studies can still be dear after their whole search (W1180). Seed 1006 no longer is. Seed 7038 is 27% dear where it was 91%, and seed 7018's update is 2.8% dear where it was 2.7%.
- `tieline check --prices` builds one programme with every bus of every period (B1410). A quick one needs shift factors for the few full lines, and most units held at their plans until their reduced costs object.
