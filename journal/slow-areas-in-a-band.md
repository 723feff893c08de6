# A slow area follows in the band of its plan

## The problem

The others had to close round a slow area's pinned plan. In a scarce or solar hour they could not do so cheaply, and each further call took 40 s. Cold runs beside
one such area of twelve took 173 s in the median, and up to over 687 s.

Figures are single rehearsals of `python -m bench suite` at full size, without side attempts. A slow call takes 40 s, and any other 2 s. Gaps are shares of the value traded.

## The band

The area keeps its plan's unit commitment, and Tieline's dispatcher moves the outputs. That object is apart from the area's solver, is given every unit's state, and is never asked for a bound.
Its answers take their real time, and no floor. A prototype let each unit use half of its spare ramp. The exact dispatch needed no new solver, and has more room.

| Seed | Pinned: seconds, and % over the best seen | In the band |
|---|---|---|
| Ordinary 10000 | 125, 0.071 | 85, 0.024 |
| Ordinary 10005 | 122, 0.001 | 88, 0.023 |
| Scarce 10001 | 93, 0.036 | 94, 0.025 |
| Scarce 10004 | 153, 0.020 | 172, 0.006 |
| Solar 10002 | 259, 0.000 | 201, 0.038 |
| Solar 10003 | 95, 0.013 | 93, 0.008 |

Both columns have [the counted search](counted-search.md). The second also has the test on the plan's distance four times as wide.

**Pricing in the band.** A stand-in does not know where a scarce hour ends the area's supply. After two plans, a lone slow area's band therefore shapes it. Seven scarce days, seeds 20501 to 20519, went from
95, 143, 313, 269, 81, 381 and 233 s to 95, 143, 217, 259, 81, 209 and 235 s. One became 0.22% dearer, and another 0.065% cheaper. After one plan it cost an ordinary day a second call.
On tiny scarce days of the Go tests it costs calls: 53 in twenty runs, against 47 without any band.

**A failed stopping test** called the slow area again whenever it was further off than the others, however near both were. A study behind ramps was refused after twenty calls. It now agrees at 646 s.

**Relief goes to the solver.** We had taken an area in its band for a quick one, which bids a dear MW down by itself. But a band cannot start a unit. Relief
passed such an area over, or asked only its band. With no time for improving, one tiny study was 68.5% dear and another 5.7%. With the solver's answer they are 2.7% and 0% dear, for one more slow call.
On four kinds of tiny day of the Go tests, seeds 7000 to 7059, 22 of 240 runs became over 0.1% cheaper, by up to 2.2%, and six dearer, by up to 0.44%. The mean times rose by 9 to 26 s.
The figures at full size on this page were measured before this change.

## Two slow neighbours

A premium of 30 typical prices held the tie between them. Where that flow was out of one's reach, it quoted ±22 typical prices, and the stand-ins then threw the flow from limit to limit.
These are slow calls in pricing, with the three largest traders of twelve slow.

| On that tie | Solar 10002 | Scarce 10001 | Scarce 10004 |
|---|---|---|---|
| The premium | 10 | 3 | |
| A premium of 0.3, or of 1.5 | 10, 10 | 3, 3 | 6, 5 |
| None | 6 | 6 | |
| None, and slopes from each area's last two answers | 7 | 4 | |
| None, and pricing in the bands | Over 10 | 7 | |
| **None, and three times the weight** | **5** | **3** | **4** |
| None, and seven times the weight | 10 | 3 | 4 |

We had expected the bands to cure it. They are so steep that each new plan jumps. The factor of three was chosen on these seeds, and the hardest takes about 300 s to its first agreement.
Two tangents on one tie left gaps of 2.3 and 3.0%. A call for bounds at the market's prices took the first to 0.17%.

## Results

| Case | Seeds | Seconds |
|---|---|---|
| One slow area, 21 days of three kinds | 20500 to 20520. The seven scarce ones decided the pricing in the band. | Median 135, worst 452. Ordinary days 77 to 135. |
| Its updates, 14 days | The same | 44 to 46, and one of 116 |
| One engine | 20200 to 20205 | 118, 120, 128, 158, 182 and 224; updates 104 to 112, and one of 300 in the pump |
| Three of 60 areas, 48 hours | 20300, 20301, 20303 | 121, 155, 179 |
| Real clusters with one worker an area: one slow area | 20400, 20401 | 87 and 82; updates 44 and 47 |
| The same: one engine | 20402 | 273, with 94 rounds; update 113 |

The independent checker accepted the cold runs' schedules. Against the first agreement with quick areas, or any cheaper run, 20 of the 21 were within 0.04%, and one was 0.22% dearer.
The update of seed 20400 kept its flows at 0.15% over the best known, as the rule for slow areas allows.

## What was not built, and why

- **Proving the bound on a spare worker.** An area has one worker by default, and the band needs it in every round. The tangent comes with the plan, and nine of the 21 runs ended after one call, in 77 to 95 s. A
  proof would take them to about 110 s. The price is a wider published gap, of 0.66% in the median, so most such runs are flagged `wide_gap`.
- **Planning ahead when a forecast is loaded.** The band could confirm an update at once. Its bound depends on the run's first open period, which the area does not know ahead. So updates still take one call.
- **Deleting relief and pinning.** Own formats and quick engines have no band. In the Go tests' days, 60 of 264 relieved runs were over 0.1% dearer without relief, by up to 8%, and 21 cheaper.

**What stands in the way** on hard days is two or three plans in sequence, since the first is made before anybody knows the price of the scarce hour or of noon. Solar 20502 agreed at 266 s. It then searched for
186 s, at 2 s a round.
