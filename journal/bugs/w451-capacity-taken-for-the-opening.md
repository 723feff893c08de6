# W451: a roll set a model's capacity to the lake's level

**Found by** an independent test of the fix of H411, before any release had it.

**How it showed.** With `lake_1 - 0.5 size`, the second day had half the size.

**Cause.** Any named constant in the first balance passed for the opening.

**Fix.** It must have a level's coefficient, and no other use than in a final level.

**Test.** `test_a_capacity_is_not_taken_for_the_opening`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** One with another coefficient counts towards the opening constant, which must then fit. [W480](w480-dated-cycle-chooses-anew.md) has the rule for one with other uses.
