# H222: rounding up took a solve for each of hundreds of like units

**State:** fixed.

**Found by** an independent test at the brief's size, on a cluster.

**How it showed.** `fix` calls that usually take 0.1 s took up to 95 s, and runs took 462 and 526 s.

**Cause.** When `Diver.lean` fixed a fractional unit on, the relaxation passed the fraction to an identical unit that had been wholly on, at no cost.

**Fix.** After three such steps in a row, all units of that size that are wholly on are fixed with it. The same holds for rounding down.
We first tried to fix the fractional units in batches, but only one is fractional at a time.

**Test.** `test_rounding_up_half_a_unit_does_not_take_a_solve_for_each_of_its_like`, which was an expected failure. On a busy cluster the study that showed it now commits after 121 s, and its longest `fix` call takes 6 s.

**Cost.** None was measured. Those units are fixed a few steps sooner than the same call would have fixed them.
