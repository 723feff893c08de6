# KH5: an absent area had no plan for the roll (open)

**Found by** [a day of sixty areas](../final-proof.md).

**How it showed.** One area's vote had no plan for the tail, despite its data, so the roll was refused. A scarce day of 12 areas and a small study also missed their tails.

**Cause.** It is not known. No log said why.

**Fix.** None is shown to mend this case. [Easing the tail over six hours](../standing-votes.md) has been tried.

**Test.** None in the suite. `python -m bench absence --areas 60 --ties 150 --periods 192 --period-minutes 15 --fleet pglib --networks all --buses 100 --seed 44003` showed it.
