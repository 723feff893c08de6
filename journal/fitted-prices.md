# Pricing and fixing on scarce and solar days

Figures are single rehearsals with pglib fleets, 192 quarter-hours and 100 buses an area, unless stated. Money is in thousands.
Tuning used seeds 41001 (scarce) and 41002 (solar), with 18 areas and with 60. [rounding.md](rounding.md) has the area's side.

## The problem

At 60 areas those days took 33 and 36 rounds of pricing, four stopping tests, and then 43 to 50 rounds of fixing. By round 12, all
the error lay in about ten periods. There an area with a full line is steep in one direction and flat in the others, but its weight is the same
in all. The weight grew until the line's price was found, and then held the flows to 30 MW a round along the flat directions.

The bound suffered from the same directions. At prices alone, an error of 20 a MW in one of them earns that on thousands of MW.

## Weights

The table gives how far the bound was below the best one found, after 16 and 22 rounds, at 18 areas.

| Rule | Scarce | Solar, 96 periods | Scarce, 96 periods |
|---|---|---|---|
| As before, with fitted prices | 1,276; 657 | 92; 14 | 49; 3 |
| **Halve a weight where the area slides** | 537; 0 | 70; 1 | 29; 9 |
| That, and judge a stuck area along its mismatch, growing twofold | 1,001; 476 | 96; 22 | 42; 3 |
| Secants against a mean of earlier answers | | 108; 25 | 45; 4 |
| Secants biased to be softer | | 119; 21 | 63; 22 |

Softening every slide let flows wander on the solvers' noise, so that at 60 areas they met only in round 54. A slide now counts only if
it is worth 3% of the typical price.

## Prices for the bound

The changes in an area's quotes span the directions in which its prices can truly differ. So the bound's prices are fitted to
the quotes by their covariance. These are the sums of the residuals at the first test.

| Prices | Solar, 18 areas | Scarce, 18 areas | Solar, 60 areas |
|---|---|---|---|
| The market's, joined into zones | 384 | 2,109 | 2,623 |
| Without zones | 379 | 2,094 | |
| The mean of recent quotes | 1,345 | 6,851 | |
| **Fitted** | 253 | 1,036 | 1,247 |

We had blamed the zones, wrongly. The first fit was too rigid: in one later run it moved a price from -258 to -30 to settle a slight conflict.
A blur of 0.3% of the spread took that test from 2,368 to 578, and saved eleven rounds. Refitting only such periods did less well.

## Price spikes

A spike used to count in the stopping test only after failed tests, and then in full. That widened the tolerance fifteenfold on one
hourly day, which passed with residuals of 0.2% of its cost. A tenth of a spike now counts in the value traded from the start,
so the test has one scale, and only its leniency widens it. At first we forgot to value the mismatch alike. A small study then passed with 85 MW open
at a spike, and was 15% too dear. Valued alike, it needed 617 rounds, since its weights were at their ceiling. Beyond a thousand typical prices
that ceiling now rises, up to fourfold, which gives 134. At tenfold an operator's own solver failed, so the factor rests on those two studies.
Runs with a stand-in still clip the mismatch's price, because one with an engine otherwise never passed.

## Rungs

Repricing was cut short only while the gap was under 0.3 to 0.5% of the value traded. Hard days are over that from the start, and any area with a shortfall
also forced six rounds after every rung. No price cures a shortfall in a load pocket. The limit is now 1%, and a shortfall forces one round.

That alone was too hasty. Under soft weights a large unit's rounding moves no price, so the estimated gap stays small beside an
imbalance of hundreds of MW. Its value now counts too. These are first agreements of twelve hourly areas: rounds, and the gap in per cent.

| | Scarce 20402 | Scarce 20403 | Solar 20402 | Solar 20406 |
|---|---|---|---|---|
| Without the imbalance | 35; 0.103 | 34; 0.372 | 71; 3.6 | 39; 0.494 |
| **0.3 of its value** | 41; 0.093 | 37; 0.225 | 53; 0.148 | 44; 0.138 |
| All of it | 44; 0.355 | 42; 0.295 | 74; 0.235 | 52; 0.138 |
| 0.3, and at most two rungs at once | 46; 0.366 | 45; 0.325 | Over 100 | 48; 0.169 |

On ordinary days that doubled the rounds of fixing, for 0.005%. So only what a price has beyond four typical ones counts. Those four days then had gaps of
0.210, 0.238, 0.516 and 0.082%, which shows how much of the table is luck.

Where the residuals are over 0.3%, repricing is four times stricter. On the solar continent six more rounds of it halved the mismatch that confirming
found. The gap was 0.106% against 0.116 to 0.121%, and the wait no longer.

A second settling took 14 s of the solar continent and gained 0.004%, so a first attempt among quick areas has none.

## Premiums among many areas

On an unseen scarce continent (seed 41006), the last MW wandered while its premium tripled in each round. One area bought it for 14,000, four rounds before the rest
reached an area with room. After four rises, a premium now triples once in as many rounds as there are dozens of areas. That took six more short
rounds, and the gap from 0.475 to 0.154%.

An area that is short keeps the quick rise: one stayed 0.06 MW over a line's limit for eight rounds without it. That update then began six more attempts, because
its calls took under a second. Beyond 16 areas, attempts now count as dear whatever the clock says.

## What failed in confirming

- **Walls.** Each miss gave a cut, and the flows were projected inside all cuts. On the solar continent the mismatch rose from 32,000 to 1,500,000 MW in eight rounds.
  The commitments did not fit together in 25 periods, and contradictory cuts threw the flows far away. The trial was never committed.
- **Doubling the weights in each round of settling** cut the mismatch to a third, and raised the residuals by a fifth.
- **Adding a full tie's rent to its premium** gained nothing: 0.129% against 0.121% on the solar continent.
- **Premiums that double instead of tripling** helped one of six hourly days, and took another from 0.15 to 1.1%.

## What is left

The hardest days stay above 0.1%. Where a price comes from a fraction of a dear start, whole units cost far more, and each area that
misses a few MW buys one of its own. At a solar noon no small unit is left to make up for a large one, so confirming adds about 0.05%.
