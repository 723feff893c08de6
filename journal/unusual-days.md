# Unusual days

## The problem

The method was tuned on the days of `tieline generate`, and had been rewritten since eb95a54. We wanted to know what it does on days
and grids that nobody had thought of.

## The search

We edited generated studies in 58 ways, all within the file formats:

| Part | Edits |
|---|---|
| Scale | Money times 0.00001 to 10,000; power times 0.001 to 1,000; areas 300 times apart in size; 1 to 168 periods; quarter-hours; 60 areas |
| Costs | Free fleets; areas or islands 200 to 1,000 times dearer; identical areas; equal prices; subsidies; dear starts; no-load costs; cheap shedding |
| Fleets | Heavy reserves; must-run, slow and all-or-nothing units; long minimum times; much wind; areas with only load, only wind, only stations or nothing |
| Grid | Chains, stars, rings, islands, all pairs, one tie, twelve parallel ties |
| Ties | One-way, fixed, closed, thin and unlimited ties; tight ramps and ramps of zero; outages during the day |

We rehearsed 54 of them alone, at three sizes. About 450 more studies had a random mixture of up to three edits, often on a hard day, and those runs
published their first agreement. A study had a cold run, then a new forecast, and mostly then the loss of its largest tie. A second checker accepted
every schedule. The seeds were tuning seeds. Some edits leave no schedule, and we did not check those refusals, which came with a proof, against a central solve.

## What failed

All but one of these failures lay in pricing. The single edits found the first three, and only the mixtures found the others.

| Study | Before | Cause | Cure | After |
|---|---|---|---|---|
| One small area 1,000 times dearer | No schedule in 2,598 rounds | An area is not offered a full tie's rent, so it left 0.26 MW unused. At the bound's prices that was worth 25 times the tolerance. Each failed test then softened the weights, which made it worse. | The stopping test leaves out the rent that an area forgoes. The gap bound is unchanged. | Pricing ends in round 42 |
| Power times 30, full size | Refused at the deadline; eb95a54 took 8 s | A limit of over 100,000 MW was taken for none, so such a tie had no rent in the bound although it was full. | A tie counts as unlimited only in periods in which it is not full. | 22 rounds |
| Power times 30, after the loss of a tie | 263 rounds | Turns left a clash a little smaller, which counted as success. Every later rung was then blamed for it. | Turns that leave the clash unresolved are not taken again. | 137 rounds |
| A chain, with a price spike | 123 rounds | An area with one tie shows no slope for the split between its ties, so that weight could rise but never fall. | It follows the weight on net export. | 81 rounds |
| Areas with no units, and outages | Multipliers passed 10¹⁸, which ended the run | With its ties closed, such an area quoted the price of a shortfall, which is three times its highest multiplier. | An area that is not short does not quote that price. | 137 rounds |
| Areas with only wind, and ramps of zero, full size | No schedule in 912 rounds | The prices of single periods are undetermined, and over-relaxation went round in circles. | After two failed tests, pricing goes on as plain ADMM. | 57 rounds |

We first blamed the chain's slow pricing on the noise floor of the secants, and let a very high weight fall on smaller moves. That saved three rounds of 123.
Ending over-relaxation after 20 rounds cured the last study too, but cost 6 and 15 rounds in two others of nine.

With all six cures, 146 new mixtures had no stall and none took 150 rounds. On 20 full-size hard days of the suite the cures changed the cost of the first
agreement by -0.003 ± 0.009%, and days with price steps took 48 rounds instead of 64.

## Against eb95a54

Of the 54 single edits with six areas of 100 to 140 units, two came out over 0.1% dearer than with eb95a54, by 0.12% and 0.15%. Those runs were made to publish after 25 s of
processor time, or had only one period. Of the small studies, four were 0.5% to 3.2% dearer after 20 s of processor time. With 90 to 150 s, three of them were
cheaper, and the fourth was 0.03% dearer.

## What is left

- Where ties are thin or closed, the value traded is tiny, and so is the good-enough gap. A run then goes on improving although its gap is 0.003% of the cost.
- Where costs nearly cancel, as with subsidies, the value traded can be far above the cost. Runs then ended with gaps of up to 0.3% of the cost.
- A full-size solar day on which eight fleets cost nothing took 68 s, against 35 s at eb95a54. Such an area's solves took up to 23 s.
- One intraday run of a small solar study, with an empty hub and a lost tie, had no agreement after 221 rounds, when we stopped it. It may have no schedule.
- One rehearsal before the cures ended with an error of the coordinator's that we did not record, and could not repeat.
