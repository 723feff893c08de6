# W1691: sixty areas were dearer on a solar day than before

**State:** a cause is mended. A real cluster on sixteen shared cores has since proven 0.207% on that seed, in one run. The machine that showed it had another processor, and the comparison has not been repeated there.

**Found by** [the comparison with 01ec76e4](../against-01ec76e4.md), on seed 192002. Its gaps were 0.75 to 0.91%.

**How it showed.** A rehearsal on another processor ended at 0.233%, so those figures were not reproduced. But it lost two fifths of its gap in closing, where bids bought 1,400 MW at the two noons.

**Cause.** The weights at noon stayed soft after the large units were fixed. A surplus hardly moved the price, and the small units were fixed without making up for it. What bids then pay is a matter of luck.

**Fix.** [Firm weights in a spike](../firm-spikes.md), and other roundings where its price keeps rising. From the same pricing, that rehearsal ends at 0.192%.

**Cost.** Up to six more rounds of fixing on a hard day, which closing mostly gives back.

**Test.** `TestASurplusThatTheFreeUnitsCannotTakeRaisesASpike` checks the weights alone. The whole needs `python -m bench targets continent --seed 192002 --count 1 --deadline 300s`.
