# Roundings whose errors cancel

Figures are single rehearsals of solar days with pglib fleets, 192 quarter-hours and 100 buses an area, on a busy machine. They have 20 areas unless stated.
Trials replay one recorded pricing stage, so a change of gap is a change of cost. [Closing](closing.md) has the results on unseen seeds.

[Firm weights](firm-spikes.md) have since changed when these roundings are asked for.

## The problem

At a solar noon the relaxed price is -30 to -120 typical prices, and the marginal units have minima of hundreds of MW. Each area rounded its own.
On seed 101 the first rung left 418 MW of surplus at one noon. The later rounds only drove that price to -1,400, and 180 MW were still there.

## What was built

After a rung, the coordinator clears the answers under firm weights in the spikes. That spreads each error as far as the ties allow, and shows the zones.
About twice the root of the number of areas are asked to round again from their earlier state, for targets that would make up for their zone's error.
They are those with the softest weights, since a flat supply curve means a large unit that is partly on. So nothing new has to cross the border to find them.

Such roundings are cheap. On seed 101, one gave 516 MW at no higher residual, and others gave 240 to 470 MW for 8,000 to 30,000. A switch in closing costs about 1,000 a MW more than that.
A round of them takes 4 to 13 core-seconds and 1 to 3 s. At sixty areas, the estimated loss after two rungs fell from 650,000 and 780,000 to 96,000 and 125,000.

## Options

| Trial | Result |
|---|---|
| Zones from the converged prices | Seed 101: a rounding that cancelled on paper put 190 MW behind ties that then filled. So each choice is now cleared again. |
| Also after the repricing, twice a rung | The residuals after fixing were 0.098% against 0.139%, but fixing took 30 s against 16. Closing still found 280 MW of conflict. |
| A margin of 30 MW times the root of the areas, not 10 | Residuals of 0.133%, and still 250 MW of conflict. Much of the room was in an area whose full lines kept it there. It is now 15. |
| Floors under the weights for 30 periods round each spike | Seed 204: the last dive took 50 core-seconds against 25, and the residuals were 0.093% against 0.066%. |
| These roundings, and then the pump | Seeds 101 and 204: 0.45% and 0.25%, against 0.51% and 0.28%. **Alone they gain little.** |

**Wrong guess:** that errors which cancel in the net exports leave a noon in balance. Pricing stops while the areas still lean on each other's ramps and on
splits that their neighbours cannot take. That hides 100 to 250 MW at noon, which only firm targets show. It is what stands between a solar day and 0.1%.

## Load pockets

One area's search of a pocket held up all the others for 7 s, for a stake of 32,000. A limit of 1.5 s on every search ended that.
But on a busy machine it cut short a search with a stake of 5.7 million, and scarce seed 9003 was 0.31% from its bound. So the time now follows the stake: 0.4 s for the least that is searched at all.
The first pocket then takes 0.5 s. Of 21 bounds on pockets in six runs, none gained anything, and two took 2 to 3.5 s. So a bound now needs a stake of a tenth of the area's residual.
The searches are still on the critical path, and still limited by the clock.

## What alternatives reveal

Neither these nor the bids have prices. In four areas of one solar day, sizes matched 619 of 679 units with them and 618 without, but decoys matched as often. So that measure says nothing of large fleets.

In ten tiny studies, [branch and price](branch-and-price.md) shows 38 sizes beyond chance, against 21 without it. Confining a node's first multipliers to a fifth of a typical price, and widening that threefold and not tenfold, made it 35.
On ten other studies it made 34 of 41, in as many calls. But that is still over half as many again, and one study beside a twin was then 29% too dear. So it was not adopted.
Nearly all of the excess comes from the inquiries: the other answers show 17. Blurring their exports by a few kW would fool the measure, and hide nothing. [Plans that stop short of the best](hiding-sizes.md) mended it later.
