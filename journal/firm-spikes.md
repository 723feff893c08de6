# Firm weights in a price spike

Figures are single rehearsals up to the first agreement, with pglib fleets, 192 quarter-hours and 100 buses an area, on seven busy cores. Studies have 20 areas, but 192002 has sixty.
Trials replay one recorded pricing, so a change of gap is a change of cost. Money is in thousands. The seeds were used in tuning unless stated, and luck moves a figure by about 100 at 20 areas.
A *wait* is worked out from the calls' processor times, for 32 cores to 60 areas. It leaves out the service and the coordinator.

## Where the money went

| Sum of the residuals | After pricing | After fixing | At agreement | Rounds from settling on | Second attempt |
|---|---|---|---|---|---|
| Solar 192002, of a cost of 2,027,000 | 988 | 2,750 | 4,621 | 37 | |
| Solar 300012 | 251 | 562 | 1,322 | 32 | 662 |
| Solar 300022 | 157 | 739 | 1,271 | 22 | 657 |
| Solar 300027 | 218 | 426 | 896 | 21 | 475 |

Closing doubled the gap. A second attempt, which reprices up to ten times a rung, lost next to nothing in closing. So the fault lay in what fixing handed over.

**The noon price did not answer a surplus.** On 300007 the areas offered 200 to 430 MW too much at noon in every round of fixing, and the price went from -220 to -228.
A clearing moves the price by the softest weights of a zone. Those belong to areas that had a large unit partly on, and stayed soft after that unit was fixed. Pricing had also softened the
ties' weights up to 200 times, for the sake of its bound. So the areas went on leaning on ramps and splits, and the small units were fixed at too low a price.

**The other roundings hid this.** Their terms raise the price by half, so much of what they gave came from units that were still free. On 300007 they took a lack from 297 to 52 MW on paper, and the next round was 363 MW over.

**Bids then paid several times the price.** On 192002 firm targets showed 726 and 695 MW at the two noons. Another rounding had given such amounts for about 100 a MW above the price. Bids took 1,300 to 3,900.

## What was built

- After the first rung, the weights in a spike rise until about one free unit doubles its price. They fade by half with each period from it, and grow at most fourfold a round.
- A spike that lifts most areas' prices gets three repricings after each of the first two rungs, and a rung at 50 MW. That replaces the rule for a spike that had risen by a tenth.
- Other roundings come straight after the first rung, as before. After the rung at 150 MW they come only if repricing has doubled a zone's price and left its lack, and they then start from nothing fixed. After the rung at 50 MW there are none.
- A zone's loss is shared among its areas before they are ranked. An area that is a zone by itself is steep, and had never been asked.
- What pricing left no longer counts as a loss by rounding. It could send a hard day through the rungs one by one.

## Options

| Sum of the residuals at agreement | 300002 | 300012 | 300017 | 300022 | 300027 | 192002 |
|---|---|---|---|---|---|---|
| Before | 720 | 1,322 | 1,315 | 1,271 | 896 | 4,621 |
| Firm in the spike's own period, and on ties only where their prices differ | | 756 | | | 672 | |
| Firm at once, fading, before the clearing | 610 | 882 | | 722 | 551 | 4,060 |
| That, cleared along ridges | 580 | 870 | | 720 | 542 | |
| Along ridges, fourfold a round, in three rungs | 650 | 896 | | 1,056 | 569 | |
| Along ridges, threefold a round, with no late roundings | | **1,480** | 1,106 | | | |
| Tenfold a round, after the clearing, with late roundings | | 721 | | 1,038 | | 3,977 |
| That, repricing only until the estimate is calm | 619 | 771 | **1,427** | 837 | 606 | |
| **Fourfold, to five eighths of those weights, with three repricings** | 726 | 675 | 1,235 | 742 | 611 | 3,828 |

The last row still had other roundings after the rung at 50 MW, and its figures for 300012 and 300017 are from before the three repricings were forced. On 192002 that round took 7 s, and on scarce 300001 it cost 240.
That scarce day went from 1,893 to 1,346, and ordinary 300000 from 322 to 334. On 192002 closing went from 37 rounds and 470 core-seconds to 20 and 170, with a quicker solver.

- **A leap scatters the prices.** At sixty areas, a clearing under the full weights put -900 and -2,500 on one area's ties. The residuals went from 1,732 to 5,698, and came back only to 3,000. So the weights now change after the clearing.
- **Firm weights at the first rung** cost 300012 another 100 to 390, since each area must then make up for its own large unit.
- **The 1,480 is the tail.** The rung at 150 MW left a zone 150 MW over, and its price rose without end while fixing went on. Bids paid 4,000 to 5,600 a MW. The late roundings are for that.
- **Late roundings after every rung** took up to 4.7 s each, and mostly bought a margin that repricing undid.
- **A margin of 4 MW an area,** kept through all rungs, neither lowered the cost nor spared the bids.
- **Ridges** gained 4% of the gap, for clearings that take twice as long. They were left out.

### In pricing, the same weights fail

The noon price of 300017 crept from -254 to -800 in 25 rounds. Under these floors it was at -680 in round 15, but the bound after 24 rounds was 2,000 lower than it is after 44. Without a limit
by the mismatch they diverged. Stiffening only the zones whose imbalance lasts left it 800 lower. Pricing needs soft weights for its bound, and fixing needs firm ones for its flows.

## The last rung

A rough dive's last rounding often leaves an area short, by up to 780 MW at the first try. After three tries it rounded all doubtful units up, which cost over 500 in one area and set off a second dive.
It now switches single units instead. That area's call took 1.9 s and not 4.6, and its residual was 30 and not 39. A second area gained no time, and three on a scarce day never came to it.
On ordinary 300000 the longest call of that round went from 8.6 to 2.5 s, with a quicker solver too.

## Unseen seeds

Pairs are the earlier fixing and this one, from the same pricing and with the same solvers. An independent checker accepted the second of each.

| Study | Gap, % | Cost, % | Wait for fixing and closing, s | Their core-seconds |
|---|---|---|---|---|
| Solar 300032 | 0.181, 0.145 | -0.037 | 20, 16 | 149, 110 |
| Solar 300037 | 0.220, 0.129 | -0.092 | 23, 18 | 148, 118 |
| Scarce 300011, sixty areas | 0.139, 0.114 | -0.021 | 30, 28 | 375, 368 |

A whole rehearsal of 192002, with a pricing of its own, ended at 0.207%. Nothing here was run on a real cluster, beside a slow area, or as an update.

## What stands in the way

- **The bound.** Pricing leaves 0.02 to 0.05% of the cost, and eight more rounds win back 0.02 to 0.03%. It takes 24 to 46 rounds, and nothing above shortened that.
- **The large units.** The first two rungs lose 0.08% on 192002. The coordinator knows no unit, so it can only ask for whole other roundings, at a dive each.
- **A rough solve that runs out of work can mislead the choice.** In a whole run of 192002, one area's other rounding came out 337 below its own proven bound, and was taken. The next round showed it 1,298 above.
  The rung after that won back all but 100, but the day had left the brisk path and took 24 rounds to fix. Such an answer should be solved again, which is not built.
- **Firm targets still show more than settling does:** 290 MW against 58 on 192002. So a solar day still takes two to four rounds of bids.
- **Small fleets** do not get these weights. On modelled fleets of 30 units without ramps they were cheaper on five seeds of eight, and far dearer on one.
